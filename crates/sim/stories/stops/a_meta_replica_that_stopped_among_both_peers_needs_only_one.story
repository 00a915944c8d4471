stop meta2
advance 400ms
kill meta2
power off meta1
restart meta2
advance 2s
ann: put seat/A1 ann
ann: commit
---
ann: committed
