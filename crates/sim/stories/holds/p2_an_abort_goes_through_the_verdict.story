# Ann is alive, and learns why from her primary. Cat's commit got there first.
ann: lock seat/A1
ann: lock account/ann
ann: put account/ann paid
bob: lock account/ann
ops: abort ann
advance 100ms
ann: commit
---
ann: holds seat/A1=free
ann: holds account/ann=free
bob: holds account/ann=free
ops: learns that it rolled back (aborted)
ann: rolled back (aborted)

cat: lock seat/B1
cat: put seat/B1 cat
hold replies to cat
cat: commit
ops: abort cat
deliver
---
cat: holds seat/B1=free
ops: learns that it committed
cat: committed
