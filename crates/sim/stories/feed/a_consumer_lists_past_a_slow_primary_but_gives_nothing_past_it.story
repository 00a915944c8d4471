# Small pages make this a busy feed, so Fay goes on asking the others while the orders' answer is held up.
fay: follow page 500
ann: put seat/A1 ann
ann: commit
hold fay's listcommits to order
advance 100ms
ann: put order/7 ann
ann: commit
bob: put seat/A2 bob
bob: commit
advance 500ms
---
ann: committed
fay: is fed seat/A1=ann
ann: committed
bob: committed

deliver
advance 500ms
---
fay: is fed order/7=ann
fay: is fed seat/A2=bob

