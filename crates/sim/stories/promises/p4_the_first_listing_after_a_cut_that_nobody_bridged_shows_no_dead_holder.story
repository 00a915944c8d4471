# No node reaches both shards, and no coordinator was connected as Ann's lease ended.
ann: lock order/7
ann: lock seat/A1
cut seat from order account
kill ann
advance 8s
bob: held seat
advance 300ms
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: sees held: []
