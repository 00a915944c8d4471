# No node reaches Ann's primary, and Bob is the only coordinator.
ann: put seat/left 1
ann: commit
ann: lock order/7
ann: take 1 from seat/left
cut order from seat account meta
kill ann
advance 8s
bob: take 1 from seat/left
---
ann: committed
ann: holds order/7=free
ann: has 1 from seat/left
verdict: ann rolled back (lease expired)
bob: has 1 from seat/left
