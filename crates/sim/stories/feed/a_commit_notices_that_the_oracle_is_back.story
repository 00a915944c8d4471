# Ann's shard has long been cut off from everybody else, and Bob's has gone on.
ann: lock seat/A1
ann: put seat/A1 ann
cut seat from meta account order
advance 8s
bob: put order/7 authorised
bob: commit
advance 50ms
---
ann: holds seat/A1=free
bob: committed

# Her commit gives the oracle a last chance.
ann: commit
heal seat
advance 1s
dan: follow
advance 1s
---
ann: committed
dan: is fed order/7=authorised
dan: is fed seat/A1=ann
