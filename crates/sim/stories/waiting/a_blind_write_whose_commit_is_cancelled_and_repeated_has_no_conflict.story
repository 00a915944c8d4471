# Bob's commit overtakes Ann's. Left alone, hers would have gone on with a new timestamp.
hold ann's commit to seat
ann: put seat/A1 ann
ann: commit
bob: put seat/A1 bob
bob: commit
ann: cancel
deliver
ann: commit
---
bob: committed
ann: rolled back (on request)
