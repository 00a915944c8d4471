# Ann's last heartbeat for the seat's shard, which speaks for a whole lease, arrives just after she has detached for 1 s.
ann: begin lease:10s
ann: lock order/7
ann: lock seat/A1
advance 12s
hold ann's heartbeat to seat
advance 1s
ann: detach 1s
deliver
advance 2900ms
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
verdict: ann rolled back (lease expired)
no locks
