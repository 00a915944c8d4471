# The shard has stood still, so live leases get time for their heartbeats to arrive. No heartbeat saves a hold.
ann: lock seat/A1
ann: detach 1s
pause seat
advance 3s
resume seat
advance 700ms
---
ann: holds seat/A1=free
ann: detached
verdict: ann rolled back (lease expired)
