# Nobody writes the guard. Bob waits for it in his first call.
ann: lock order.guard
bob: lock order.guard
ann: put seat/1 ann
ann: commit
bob: scan seat
---
ann: holds order.guard=free
ann: committed
bob: holds order.guard=free
bob: reads seat/1=ann

# Cat has begun before Bob's commit, and finds the guard free. It is a vote on another shard than her primary.
cat: lock account/cat
bob: put seat/2 bob
bob: commit
cat: lock order.guard
cat: scan seat
---
cat: holds account/cat=free
bob: committed
cat: holds order.guard=free
cat: reads seat/1=ann seat/2=bob

# Dan has read the guard itself, which has not changed.
dan: get order.guard
cat: put seat/3 cat
cat: commit
dan: take 1 of order.guard
dan: scan seat
---
dan: reads order.guard=free
cat: committed
dan: holds order.guard=free
dan: reads seat/1=ann seat/2=bob seat/3=cat

# A hold is a holder too.
eve: lock account/eve
dan: put seat/4 dan
dan: detach 30s
eve: lock order.guard
fay: resume dan
fay: commit
eve: scan seat
---
eve: holds account/eve=free
dan: detached
fay: resumed
eve: holds order.guard=free
fay: committed
eve: reads seat/1=ann seat/2=bob seat/3=cat seat/4=dan
