# Bob's primary loses its leader along with the oracle, so nobody knows his start timestamp when he expires.
# The account's shard keeps its leader, and commits both an unrelated row and the one that Bob held.
ann: lock account/1
bob: lock seat/A1=free account/2
cat: lock account/2
kill bob
kill meta
kill seat.leader
advance 8s
ann: put account/1 ann
ann: commit
cat: put account/2 cat
cat: commit
advance 200ms
---
ann: holds account/1=free
bob: holds seat/A1=free account/2=free
verdict: bob rolled back (lease expired)
cat: holds account/2=free
ann: committed
cat: committed
