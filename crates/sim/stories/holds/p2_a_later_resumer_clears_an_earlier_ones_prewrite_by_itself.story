# The shards cannot reach each other. Cat's turn proves that Bob's is over, and a copy of his prewrite is turned away.
# It comes when the shard has forgotten his rollback.
ann: lock seat/A1
ann: lock account/ann
ann: put account/ann ann
ann: detach 5m
cut seat from account order
bob: resume ann attempt:1
bob: put account/ann bob
copy bob's prewrite to account
bob: stop at BeforeCommit
bob: commit
pause bob
cat: resume ann attempt:2
cat: stop at BeforeCommit
cat: commit
advance 4s
deliver
cat: go on
dee: get account/ann
---
ann: holds seat/A1=free
ann: holds account/ann=free
ann: detached
bob: resumed
bob: stops
cat: resumed
cat: stops
cat: committed
dee: reads account/ann=ann
