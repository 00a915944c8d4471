# The hold has ended, and the shard waits for the oracle before it deletes.
ann: lock seat/7
ann: detach 1m seat/A2=ann
cat: lock seat/9
advance 1s
pause meta
op: abort ann
cat: lock seat/A2=free
advance 300ms
cat: put seat/A2 cat
cat: commit
advance 3s
resume meta
advance 3s
rows seat
---
ann: holds seat/7=free
ann: detached
cat: holds seat/9=free
op: learns that it rolled back (aborted)
cat: holds seat/A2=free
cat: committed
seat: seat/A2=cat
