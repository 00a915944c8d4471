# The seat's shard has been back, so its first absence counts for nothing with the next meta leader.
history 10s
kill seat
advance 7m
restart seat
advance 3s
cat: put account/price 10
cat: commit
ann: begin lease:10m
ann: lock seat/A1
pause ann
kill seat
kill meta.leader
cat: put account/price 20
cat: commit
advance 590s
restart seat
advance 3s
resume ann
ann: get account/price
---
cat: committed
ann: holds seat/A1=free
cat: committed
ann: reads account/price=10
