kill meta3
advance 1s
shut down meta2
kill meta2
replace meta1
restart meta3
restart meta1
restart meta2
advance 2s
kill meta1
advance 2s
ann: put seat/A1 ann
ann: commit
---
ann: committed
