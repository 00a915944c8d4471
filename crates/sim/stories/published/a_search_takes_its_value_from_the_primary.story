# The row still has the old value, but the handle is the new basket's.
ann: lock order/7
ann: detach 10m seat/42=A1
bob: resume ann
hold messages of order
bob: stop at BeforeResolve
bob: detach 5m seat/42=B1 seat/B1=bob
cat: get seat/42 seat/B1
cat: find seat/42
cat: find seat/B1
lose
---
ann: holds order/7=free
ann: detached
bob: resumed
bob: stops
cat: reads seat/42=A1 seat/B1=free
cat: finds B1, 300 s left
cat: finds bob, 300 s left

# The shard asks for the verdict by itself.
advance 1s
rows seat
---
seat: seat/42=B1 seat/B1=bob

op: abort ann
advance 200ms
---
op: learns that it rolled back (aborted)
