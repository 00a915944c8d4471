own machines
# The leader's disk has room only for deletions. It hands the shard over, and takes no more entries.
ann: lock seat/A1=free
exhaust seat1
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

# Once the shard cannot do without it, it takes them again. What has begun goes on, and so does a deletion.
kill seat3
advance 2s
bob: put seat/B1 bob
bob: commit
cat: delete seat/A1
cat: commit
dan: scan seat
---
bob: committed
cat: committed
dan: reads seat/B1=bob

restart seat3
advance 2s
eve: put seat/E1 eve
eve: commit
---
eve: committed
