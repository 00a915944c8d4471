# Bob starts at Ann's commit, and keeps it readable for longer than the window. Cat gets the same row after him.
history 60s
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1 wait:200s
ann: put seat/A1 ann
ann: commit
advance 70s
bob: rollback
12 times: advance 1s; cat: get account/shop
---
ann: holds seat/A1=free
ann: committed
bob: holds seat/A1=ann
bob: rolled back
cat: holds seat/A1=ann
cat: reads account/shop=free [12 times]
