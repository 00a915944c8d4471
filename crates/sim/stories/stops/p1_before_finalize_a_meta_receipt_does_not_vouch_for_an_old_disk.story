# The new node is only on the dead machine, and on the disk that meta2 no longer has.
old builds
upgrade seat account order meta
back up meta2
cut meta1
advance 1s
add spare
advance 2s
power off meta3
advance 1s
hold entries to meta1
heal meta1
advance 100ms
shut down meta2
reimage meta2
lose
restart meta2
advance 3s
status meta
restart meta3
advance 3s
---
meta1 is a member, meta2 is not yet a member, meta3 is down
