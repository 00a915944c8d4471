# As a restore of a prefix does.
ann: lock order/7
ann: detach 2s seat/A1=ann
bob: load seat/A1=restored
advance 1s
---
ann: holds order/7=free
ann: detached

advance 2s
rows seat
bob: find seat/A1
---
verdict: ann rolled back (lease expired)
bob: committed
seat: seat/A1=restored
bob: finds no hold
