# Its token settles it, if nobody has bought it.
ann: lock order/7
hold ann's detach to order
ann: detach 10m seat/A1=ann
deafen ann
deliver first
advance 11s
bob: find seat/A1
---
ann: holds order/7=free
ann: fails (unknown)
bob: finds ann, 589 s left

bob: outcome ann
bob: settle ann
bob: find seat/A1
rows seat
---
bob: learns that it is undecided
bob: learns that it rolled back (on request)
bob: finds no hold
seat: nothing
