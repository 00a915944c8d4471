# So a blind write waits for the row's holder and does not conflict, and the reservation lasts meanwhile.
shop: put seat/left 1
shop: commit
ann: take 1 from seat/left
bob: lock order/last
ann: put order/last ann
ann: commit
cat: take 1 from seat/left
bob: put order/last bob
bob: commit
shop: get order/last seat/left
---
shop: committed
ann: has 1 from seat/left
bob: holds order/last=free
cat: fails (insufficient)
ann: committed
bob: committed
shop: reads order/last=ann seat/left=0

