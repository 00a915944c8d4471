# Small pages make this a busy feed, so Fay goes on asking the others while the orders' answer is held up.
fay: follow page 500
ann: put seat/A1 ann
bob: put order/7 bob
cy: put seat/A2 cy
ann: commit &
advance 60ms
hold fay's listcommits to order
bob: commit &
advance 15ms
cy: commit
advance 500ms
---
ann: committed
fay: is fed seat/A1=ann
bob: committed
cy: committed

deliver
advance 500ms
---
fay: is fed order/7=bob
fay: is fed seat/A2=cy

