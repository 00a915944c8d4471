# The newest timestamps are known to meta1 and meta2. One dies, and the other comes back with an old disk.
back up meta2
cut meta3
advance 2s
ann: put seat/A1 ann
ann: commit
kill meta1
restore meta2
restart meta2
heal meta3
bob: get seat/A1
advance 4s
---
ann: committed

restart meta1
advance 3s
---
bob: reads seat/A1=ann
