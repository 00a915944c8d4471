# No node reaches Ann's primary. Bob has only looked at the seat map.
ann: lock order/7
ann: lock seat/A1
bob: held seat
cut order from seat account meta
kill ann
advance 6s
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
bob: sees held: ["seat/A1"]
verdict: ann rolled back (lease expired)
no locks
