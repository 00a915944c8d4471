# meta1 forgets the receipt, which meta2 has no need of.
power off meta3
advance 1s
shut down meta2
kill meta2
shut down meta1
kill meta1
restart meta2
advance 1s
kill meta2
restart meta2
restart meta1
advance 2s
ann: put seat/A1 ann
ann: commit
---
ann: committed
