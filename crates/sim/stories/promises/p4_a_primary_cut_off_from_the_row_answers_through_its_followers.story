# Both shards keep their majority, but the leader of Ann's primary has no link to any replica of the seat.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
cut order1 from seat
kill ann
advance 7s
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
