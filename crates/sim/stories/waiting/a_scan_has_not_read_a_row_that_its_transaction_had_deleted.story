# So Bob's change to that row is no reason to pass it over.
ann: delete seat/A1
ann: scan seat
bob: put seat/A1 bob
bob: commit
ann: take 1 of seat/A1
---
ann: reads nothing
bob: committed
ann: holds seat/A1=free
