# Each refusal leaves the transaction as it was.
cat: put seat/A1 sold
cat: put seat/A2 sold
cat: put account/left 5
cat: commit
ann: lock seat/A1 seat/A3
ann: detach 1m seat/A1=held
ann: detach 1m seat/A2=held seat/A3=held
ann: detach 1m seat/A3=held
rows seat
---
cat: committed
ann: holds seat/A1=sold seat/A3=free
ann: seat/A1 is not as expected
ann: seat/A2 is not as expected
ann: detached
seat: seat/A1=sold seat/A2=sold seat/A3=held

# A resumer has not seen the rows that its hold writes, so only the shard can refuse it. The hold is given back.
dee: lock order/8
dee: put seat/A2 resold
dee: detach 1m
bob: resume dee
bob: detach 1m seat/A2=dee
bob: resume dee
bob: commit
rows seat
---
dee: holds order/8=free
dee: detached
bob: resumed
bob: seat/A2 is not as expected
bob: resumed
bob: committed
seat: seat/A1=sold seat/A2=resold seat/A3=held

op: abort ann
advance 200ms
---
op: learns that it rolled back (aborted)
