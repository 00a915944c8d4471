# Her time ends long before her lease, while the two shards cannot reach each other.
ann: begin lease:1m
ann: lock order/7
ann: lock seat/A1
ann: detach 3s
advance 1500ms
cut seat from order account
advance 1600ms
heal seat
advance 1900ms
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
verdict: ann rolled back (lease expired)
no locks
