kill meta3
advance 1s
shut down meta2
kill meta2
power off meta1
restart meta3
restart meta2
advance 2s
status meta
accept risk at meta2 intact
advance 2s
status meta
ann: put seat/A1 ann
ann: commit
---
meta1 is down, meta2 is not yet a member, meta3 is a member
meta1 is down, meta2 is a member, meta3 is a member
ann: committed
