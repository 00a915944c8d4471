# No coordinator is left to carry it.
ann: lock order/7
ann: lock seat/A1
cut seat from order
kill ann
advance 6s
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
no locks
