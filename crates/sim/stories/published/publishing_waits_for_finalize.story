old builds
ann: lock seat/A1
ann: detach 10m seat/A1=ann
bob: find seat/A1
cat: lock seat/B1
cat: detach 10m
---
ann: holds seat/A1=free
ann: fails (invalid)
bob: fails (invalid)
cat: holds seat/B1=free
cat: detached

upgrade seat account order meta
finalize
advance 1s
ann: detach 10m seat/A1=ann
# A hold from before can publish too.
dee: resume cat
dee: detach 10m seat/B1=dee
bob: find seat/A1
bob: find seat/B1
bob: resume bob
bob: commit
rows seat
---
ann: detached
dee: resumed
dee: detached
bob: finds ann, 600 s left
bob: finds dee, 600 s left
bob: resumed
bob: committed
seat: seat/A1=ann

op: abort ann
advance 200ms
---
op: learns that it rolled back (aborted)
