# Ann keeps her seat and what she has taken, and not the row that only the detach had locked.
boss: put account/points 9223372036854775800
boss: put order/left 5
boss: commit
ann: lock seat/A1
ann: take 5 from order/left
ann: add 1 to order/left
ann: take 3 from account/points
ann: add 100 to account/points
ann: put order/7 ann
ann: detach 30s
bob: take 1 from order/left
bob: lock order/7 wait:0s
bob: rollback
---
boss: committed
ann: holds seat/A1=free
ann: has 5 from order/left
ann: has 3 from account/points
ann: fails (invalid)
bob: fails (insufficient)
bob: holds order/7=free
bob: rolled back

ann: add -99 to account/points
ann: detach 30s
bob: resume ann
bob: commit
bob: get account/points order/left
---
ann: detached
bob: resumed
bob: committed
bob: reads account/points=9223372036854775798 order/left=1
