# Both shards keep their majority, but the seat's leader has no link to any replica of Ann's primary.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
cut seat1 from order
kill ann
advance 7s
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
