# No coordinator is left to carry it, and no third leader is known to either shard.
large cluster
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
