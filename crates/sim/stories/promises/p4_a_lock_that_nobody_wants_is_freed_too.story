# Ann dies with locks on three shards, and nobody ever asks for those rows.
ann: lock order/7 seat/A1 account/ann
kill ann
advance 6900ms
locks
---
ann: holds order/7=free seat/A1=free account/ann=free
verdict: ann rolled back (lease expired)
no locks
