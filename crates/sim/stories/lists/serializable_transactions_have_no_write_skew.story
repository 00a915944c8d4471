# Each sees that the other is on call. Ann has passed her check, and has yet to commit.
dan: put seat/ann on
dan: put account.bob on
dan: commit
ann: begin serializable
bob: begin serializable
ann: get seat/ann account.bob
bob: get seat/ann account.bob
ann: delete seat/ann
bob: delete account.bob
ann: stop at BeforeCommit
ann: commit
bob: commit
advance 2s
ann: go on
---
dan: committed
ann: reads seat/ann=on account.bob=on
bob: reads seat/ann=on account.bob=on
ann: stops
bob: fails (conflict)
ann: committed

# Each finds no order, and adds one at the same moment.
ann: begin serializable
bob: begin serializable
ann: scan order
bob: scan order
ann: put order/1 ann
bob: put order/2 bob
ann: commit &
bob: commit
advance 1s
cat: scan order
---
ann: reads nothing
bob: reads nothing
ann: fails (conflict)
bob: committed
cat: reads order/2=bob
