power off meta3
advance 1s
stop meta2
advance 100ms
kill meta2
stop meta1
advance 100ms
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
