# The seat goes straight from held to sold.
map: follow
ann: lock order/7
ann: lock seat/A1=free
ann: put seat/A1 sold
ann: detach 1m seat/A1=held
advance 1s
hold bob's resolve to seat
bob: resume ann
bob: commit
advance 1s
lose
rows seat
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
map: is fed seat/A1=held
bob: resumed
bob: committed
map: is fed seat/A1=sold
seat: seat/A1=sold
