# A resumer that gives the hold back leaves it whole.
ann: lock seat/1 seat/2 order/1 order/2
ann: put seat/1 ann
ann: put seat/2 ann
ann: detach 5m
bob: lock seat/1 order/1
web: resume ann
web: unlock seat/1 order/1
web: get seat/1
web: give back
web: resume ann
web: get seat/1
---
ann: holds seat/1=free seat/2=free order/1=free order/2=free
ann: detached
web: resumed
web: unlocked
web: reads seat/1=free
web: gave it back
web: resumed
web: reads seat/1=ann

# A key that it locks again stays.
web: unlock seat/1 order/1 order/2
web: lock order/2
kill order1
advance 1s
web: detach 5m
locks
---
web: unlocked
web: holds order/2=free
bob: holds seat/1=free order/1=free
web: detached
seat/1: held by bob
seat/2: held by ann
order/1: held by bob
order/2: held by ann

pay: resume web
pay: commit
cat: get seat/1 seat/2
---
pay: resumed
pay: committed
cat: reads seat/1=free seat/2=ann
