# When all three machines boot nobody knows how long they were away.
ann: begin lease:1m
ann: lock seat/A1
power off seat
restart seat
advance 2s
locks
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
no locks
