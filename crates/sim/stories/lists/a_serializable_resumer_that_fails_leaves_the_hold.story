ann: begin serializable
ann: lock seat/A1
ann: detach 1m
ann: commit
---
ann: holds seat/A1=free
ann: fails (invalid)
ann: committed

bob: lock seat/A1
bob: put seat/A1 bob
bob: detach 1m
cat: resume bob serializable
cat: scan order
dan: put order/1 bob
dan: commit
cat: commit
cat: resume bob serializable
cat: scan order
cat: commit
dan: get seat/A1
---
bob: holds seat/A1=free
bob: detached
cat: resumed
cat: reads nothing
dan: committed
cat: fails (conflict)
cat: resumed
cat: reads order/1=bob
cat: committed
dan: reads seat/A1=bob
