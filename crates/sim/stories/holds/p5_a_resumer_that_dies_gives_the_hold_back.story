# His own locks go with his lease, on every shard. The seat stays Ann's, and nothing that he wrote is committed.
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 5m
bob: resume ann
bob: lock account/bob
bob: put seat/A1 bob
kill bob
cat: lock seat/A1=free
advance 5200ms
locks
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: holds account/bob=free
verdict: bob rolled back (lease expired)
seat/A1: held by ann; 1 waiting: cat

dee: resume ann
dee: commit
eve: get seat/A1
---
dee: resumed
cat: seat/A1 is not as expected
dee: committed
eve: reads seat/A1=ann
