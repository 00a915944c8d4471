# The queue is in use, and the sale's rows have their own ttl or none.
cat: put seat/old gone ttl:1s
cat: commit
ann: lock order/7
ann: put seat/A1 sold
ann: put seat/A2 trial ttl:1s
ann: detach 1m seat/A1=held seat/A2=held
advance 15s
rows seat
---
cat: committed
ann: holds order/7=free
ann: detached
seat: seat/A1=held seat/A2=held

bob: resume ann
bob: commit
advance 15s
rows seat
---
bob: resumed
bob: committed
seat: seat/A1=sold
