# A copy of a load comes to the next leader after a later write, and finds its verdict.
copy restore's commit to seat
restore: load seat/A1=saved
let through
ann: put seat/A1 ann
ann: commit
kill seat1
advance 2s
restart seat1
advance 10s
deliver
bob: get seat/A1
---
restore: committed
ann: committed
bob: reads seat/A1=ann
