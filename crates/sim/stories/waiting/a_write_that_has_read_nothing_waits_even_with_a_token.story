# Bob's token has given him a start timestamp, which is before Ann's commit.
ann: lock seat/A1
ann: put seat/A1 ann
bob: put seat/A1 bob
bob: put order/7 bob
bob: token
bob: commit
ann: commit
cat: outcome bob
cat: get seat/A1
---
ann: holds seat/A1=free
ann: committed
bob: committed
cat: learns that it committed
cat: reads seat/A1=bob

# Once he has read, the first committer wins.
bob: begin
bob: token
bob: get seat/A1
cat: begin
cat: put seat/A1 cat
cat: commit
bob: put seat/A1 late
bob: commit
---
bob: reads seat/A1=bob
cat: committed
bob: fails (conflict)
