# Leaders die faster than a lease runs. Ann's deadline stands.
ann: lock seat/A1
kill ann &
bob: lock seat/A1 &
3 times: kill seat.leader &; advance 1s; restart seat.leader &; advance 500ms
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 1 waiting: bob

advance 2s
---
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
