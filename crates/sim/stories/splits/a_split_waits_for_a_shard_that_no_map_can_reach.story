# The seats' shard would refuse everybody who knows of the split, until the cut heals.
own machines
cut seat from meta order account
plan wallet
advance 6s
bob: get wallet/1
bob: put seat/A1 bob
bob: commit
advance 3s
heal seat
await end of split
---
bob: reads wallet/1=free
bob: committed
