# Ann still reaches the seat's shard, but not her primary.
ann: lock order/7
ann: lock seat/A1
advance 10s
cut ann from order
advance 6900ms
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
no locks
