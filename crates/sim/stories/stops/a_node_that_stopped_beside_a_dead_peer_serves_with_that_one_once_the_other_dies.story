kill meta3
kill seat3
advance 500ms
stop meta2
stop seat2
advance 200ms
kill meta2
kill seat2
power off meta1
power off seat1
restart meta2
restart meta3
restart seat2
restart seat3
advance 2s
ann: put seat/A1 ann
ann: commit
advance 1s
---
ann: committed
