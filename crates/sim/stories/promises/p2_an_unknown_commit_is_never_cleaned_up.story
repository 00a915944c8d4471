# Ann's commit lands, and no answer reaches her. She asks her primary to roll back, and leaves the seat alone.
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeCommit
ann: commit
cut seat from order account
deafen ann from order
ann: go on
advance 25s
locks
---
ann: holds order/7=free
ann: stops
ann: fails (unknown)
seat/A1: prewritten by ann

# Her purchase is whole, and any coordinator can say so.
heal seat
advance 2s
bob: scan
bob: outcome ann
---
bob: reads order/7=ann seat/A1=ann
bob: learns that it committed
