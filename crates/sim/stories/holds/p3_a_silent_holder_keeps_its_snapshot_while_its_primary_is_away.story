# The seat's shard has reported nothing of Ann, to either meta leader.
history 10s
advance 10s
cat: put account/price 10
cat: commit
ann: begin lease:10m
ann: lock seat/A1
pause ann
pause seat
cat: put account/price 20
cat: commit
advance 40s
kill meta.leader
advance 40s
resume seat
advance 2s
resume ann
ann: get account/price
---
cat: committed
ann: holds seat/A1=free
cat: committed
ann: reads account/price=10
