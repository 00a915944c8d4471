# For all that meta2 can tell, meta1 is only cut off, and will show the receipt to an old copy of its disk.
cut meta3
advance 1s
shut down meta2
kill meta2
cut meta1
heal meta3
restart meta2
advance 2s
status meta
ann: put seat/A1 ann
ann: commit
advance 1s
---
meta1 is a member, meta2 is not yet a member, meta3 is a member

heal meta1
advance 2s
status meta
---
ann: committed
meta1 is a member, meta2 is a member, meta3 is a member
