# Ann's commit lands, and no answer ever reaches her.
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeCommit
ann: commit
deafen ann from order
ann: go on
advance 25s
---
ann: holds order/7=free
ann: stops
ann: fails (unknown)

# Her purchase is whole, and any coordinator can say so.
bob: scan
bob: outcome ann
---
bob: reads order/7=ann seat/A1=ann
bob: learns that it committed
