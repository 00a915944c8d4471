# No node reaches both the seats' shard and the oracle, so coordinators carry its timestamps.
own machines
cut seat from meta order account
advance 2s
ann: get seat/A1
advance 1500ms
---
ann: reads seat/A1=free

# From then on nobody waits for the shard's own question.
bob: put seat/A1 bob
bob: commit
cat: lock seat/A1
cat: put seat/A1 cat
cat: commit
dan: get seat/A1
---
bob: committed
cat: holds seat/A1=bob
cat: committed
dan: reads seat/A1=cat

# A new leader needs a timestamp too, above all that the old one may have read at.
eve: lock seat/A2
eve: put seat/A2 eve
kill seat.leader
eve: commit
advance 3s
fay: get seat/A2
---
eve: holds seat/A2=free
eve: committed
fay: reads seat/A2=eve
