# Ann begins after every replica has lost the range of her verdict, and dies before her primary has heard of her.
zed: put seat/B1 zed
zed: commit
damage records of seat on seat
advance 5s
ann: get seat/A1
hold ann's lock to seat
ann: lock seat/A1 order/7
locks
pause ann
lose
---
zed: committed
ann: reads seat/A1=free
order/7: held by ann

# Her lock comes free on time, although nobody wants it.
advance 6500ms
locks
bob: lock order/7
---
no locks
bob: holds order/7=free
