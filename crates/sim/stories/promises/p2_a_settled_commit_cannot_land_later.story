# Ann's commit is delayed. Bob has her token, and settles it.
ann: lock seat/A1
ann: token
ann: put seat/A1 ann
hold ann's commit to seat
ann: commit
bob: outcome ann
bob: settle ann
---
ann: holds seat/A1=free
bob: learns that it is undecided
bob: learns that it rolled back (on request)

deliver
bob: get seat/A1
---
ann: rolled back (on request)
bob: reads seat/A1=free
