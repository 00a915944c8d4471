# Ann's primary takes a later timestamp than the account's shard, and then forgets it. Bob commits between the two,
# so what Ann read of the account is true only at the earlier one.
bob: get order/7
hold ann's lock to seat
ann: lock seat/A1=free account/1
deliver
kill meta
kill seat.leader
kill ann
bob: lock account/1
advance 7s
bob: put account/1 bob
bob: commit
advance 200ms
---
bob: reads order/7=free
ann: holds seat/A1=free account/1=free
verdict: ann rolled back (lease expired)
bob: holds account/1=free
bob: committed
