# A copy of Ann's first request is delayed until her verdict has been collected.
history 3s
copy ann's lock to seat
ann: lock seat/A1
ann: token
ann: put seat/A1 ann
ann: commit
advance 20s
deliver
locks
---
ann: holds seat/A1=free
ann: committed
no locks

# Nobody guesses what became of her.
bob: outcome ann
bob: settle ann
---
bob: fails (too old) [2 times]
