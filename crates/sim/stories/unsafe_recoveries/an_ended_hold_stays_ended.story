# The hold's verdict is on the two disks that are lost, and Bob has bought its row on another shard.
ann: lock seat/A1
ann: lock account.ann
ann: put account.ann ann
ann: detach 5m
advance 100ms
pause seat3
cut seat3
ops: abort ann
bob: lock account.ann
bob: put account.ann bob
bob: commit
advance 2s
wipe seat1
wipe seat2
restart seat1
restart seat2
resume seat3
heal seat3
advance 2s
accept risk at seat1
advance 3s
cat: resume ann
---
ann: holds seat/A1=free
ann: holds account.ann=free
ann: detached
ops: learns that it rolled back (aborted)
bob: holds account.ann=bob
bob: committed
cat: rolled back (aborted)
