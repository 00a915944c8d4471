own machines
# The leader's disk has no room left. It hands the shard over, and takes no more entries.
ann: lock seat/A1=free
use up seat1
advance 1s
ann: put seat/A1 ann
ann: commit
bob: lock seat/B1=free
leaders seat
---
ann: holds seat/A1=free
ann: committed
bob: holds seat/B1=free
seat: led by seat1, then seat2

# Once the shard cannot do without it, it takes them again. Only what has begun goes on.
kill seat3
advance 2s
bob: put seat/B1 bob
bob: commit
cat: delete seat/A1
cat: commit
dan: scan seat
---
bob: committed
verdict: cat rolled back (it had no record)
cat: fails (disk full)
dan: reads seat/A1=ann seat/B1=bob

restart seat3
advance 2s
eve: put seat/E1 eve
eve: commit
---
eve: committed
