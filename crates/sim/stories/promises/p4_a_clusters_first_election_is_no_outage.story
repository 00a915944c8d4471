# No lease is older than the first leader, so it has no heartbeats to wait for. Nor has its successor.
new cluster
ann: lock seat/A1
ann: detach 100ms
advance 400ms
locks
bob: lock seat/A2
bob: detach 100ms
power off seat.leader &
advance 800ms
locks
---
ann: holds seat/A1=free
ann: detached
verdict: ann rolled back (lease expired)
no locks
bob: holds seat/A2=free
bob: detached
verdict: bob rolled back (lease expired)
no locks
