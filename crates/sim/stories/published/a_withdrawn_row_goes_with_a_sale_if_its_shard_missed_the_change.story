# The sale writes nothing on the seat's shard, which makes up a stand-in for Bob's verdict.
ann: lock order/7
ann: detach 10m seat/A1=ann order/42=A1
bob: resume ann
bob: unlock seat/A1
hold messages of order
hold bob's resolve to seat
bob: detach 10m order/42=empty
cat: find order/42
cat: resume cat
cat: put order/7 paid
rows seat
cat: commit
rows seat
rows order
lose
dee: lock seat/A1=free
---
ann: holds order/7=free
ann: detached
bob: resumed
bob: unlocked
bob: detached
cat: finds empty, 600 s left
cat: resumed
seat: seat/A1=ann
cat: committed
seat: nothing
order: order/7=paid
dee: holds seat/A1=free
