# Ann's gateway dies with the answer. Her repeat, through Bob's, ends her first attempt, whichever shard is its primary.
ann: begin attempt:0 lease:60s
ann: lock seat/A1
ann: lock account/ann
power off ann
bob: begin attempt:1
bob: lock account/ann wait:0s
advance 100ms
bob: lock seat/A1 wait:0s
---
ann: holds seat/A1=free
ann: holds account/ann=free
bob: holds account/ann=free
bob: holds seat/A1=free

# The same on the primary's own shard, and for a call that skips.
cat: begin attempt:2
cat: take 1 of account/ann account/other
bob: commit
---
cat: holds account/ann=free
bob: rolled back (on request)

