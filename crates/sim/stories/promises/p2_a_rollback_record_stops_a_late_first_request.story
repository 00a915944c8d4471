# Ann's request reaches one shard, and is delayed on its way to her primary.
hold ann's lock to seat
ann: lock seat/A1 account/shop
locks
---
account/shop: held by ann

# Bob wants the row. Her primary has no record, and writes a rollback before the lock is cleared.
bob: lock account/shop
advance 100ms
---
verdict: ann rolled back (it had no record)
bob: holds account/shop=free

# Her request cannot revive that identity. She goes on under a new one, behind Bob.
deliver
bob: put account/shop 10
bob: commit
advance 100ms
---
ann: holds seat/A1=free account/shop=10
bob: committed
