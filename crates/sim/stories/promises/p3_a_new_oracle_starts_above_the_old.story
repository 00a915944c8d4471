# Ann commits just before the oracle's leader dies, late in the range that it had reserved.
ann: get order/7
advance 300ms
ann: begin
ann: put seat/A1 ann
ann: commit
kill meta.leader
bob: get seat/A1
advance 1s
---
ann: reads order/7=free
ann: committed
bob: reads seat/A1=ann
