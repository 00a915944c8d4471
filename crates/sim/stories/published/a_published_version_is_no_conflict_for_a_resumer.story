# Without the oracle the webhook takes no snapshot, and its start timestamp is from before the row.
ann: lock order/7
ann: lock seat/A1=free
ann: put seat/A1 sold
hold ann's prepare to seat
ann: detach 1m seat/A1=held
advance 1s
cat: get seat/A2
cut order from meta
deliver
bob: resume ann
advance 100ms
bob: commit
advance 3s
heal order
rows seat
---
ann: holds order/7=free
ann: holds seat/A1=free
cat: reads seat/A2=free
ann: detached
bob: resumed
bob: committed
seat: seat/A1=sold
