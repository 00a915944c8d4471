# The answer brings a large basket over a slow link, and takes longer than the lease.
ann: begin lease:2s
ann: lock seat/A1
ann: put seat/A1 300000 bytes
ann: detach 30s
bob: get seat/B1
congest seat to 100000 behind 0ms
bob: resume ann
advance 4s
heal seat
advance 5s
bob: commit
advance 5s
---
ann: holds seat/A1=free
ann: detached
bob: reads seat/B1=free
bob: resumed
bob: committed
