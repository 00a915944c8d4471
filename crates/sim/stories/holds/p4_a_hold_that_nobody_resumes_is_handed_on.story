# Her lease is far longer. Neither that nor a delayed heartbeat keeps a row, and the account's shard needs no waiter to see it.
ann: begin lease:1m
ann: lock seat/A1
ann: lock account/ann
hold ann's heartbeat to seat
advance 1200ms
ann: detach 3s
deliver
bob: lock seat/A1
advance 3100ms
---
ann: holds seat/A1=free
ann: holds account/ann=free
ann: detached
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free

advance 1s
locks
cat: resume ann
---
seat/A1: held by bob
cat: rolled back (lease expired)
