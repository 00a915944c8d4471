kill meta3
advance 1s
shut down meta2
kill meta2
restart meta3
advance 1s
add spare
drain meta1
advance 10s
power off meta1
restart meta2
advance 3s
status meta
---
meta1 is down, meta2 is a member, meta3 is a member
