# Ann has committed, and the seat's shard has not heard.
ann: lock order/7
ann: lock seat/A1
hold ann's resolve to seat
ann: commit
bob: lock seat/A1 wait:0s
lose
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: committed
bob: holds seat/A1=free

# The same for a call that skips what is held.
cat: lock order/8
cat: lock seat/A2
hold cat's resolve to seat
cat: commit
dee: take 1 of seat/A2 seat/A3
lose
---
cat: holds order/8=free
cat: holds seat/A2=free
cat: committed
dee: holds seat/A2=free
