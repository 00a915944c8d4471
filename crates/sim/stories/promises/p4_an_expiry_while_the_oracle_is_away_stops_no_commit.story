# Bob's first lock is logged ahead of a timestamp that never comes, and then he dies.
ann: lock seat/A1
kill meta
bob: lock seat/A2
kill bob
advance 8s
ann: put seat/A1 ann
ann: commit
advance 1s
---
ann: holds seat/A1=free
verdict: bob rolled back (lease expired)
ann: committed
