# Ann's credit is prewritten, and may yet be rolled back.
ann: lock order/1
ann: add 5 to seat/left
ann: stop at BeforeCommit
ann: commit
bob: take 5 from seat/left
---
ann: holds order/1=free
ann: stops
bob: fails (insufficient)

# Once it is acknowledged it counts, although the counter's shard has not been told.
hold ann's resolve to seat
ann: go on
bob: take 5 from seat/left
bob: commit
cat: get seat/left
---
ann: committed
bob: has 5 from seat/left
bob: committed
cat: reads seat/left=0
