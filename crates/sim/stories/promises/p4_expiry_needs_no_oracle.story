# Leases are measured apart from timestamps. With the meta group down, Ann's ends and Bob's goes on.
ann: lock seat/A1
bob: lock order/7
bob: lock seat/A1
kill meta
kill ann
advance 7s
---
ann: holds seat/A1=free
bob: holds order/7=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free

advance 10s
bob: put seat/A1 bob
bob: commit
advance 200ms
---
bob: committed
