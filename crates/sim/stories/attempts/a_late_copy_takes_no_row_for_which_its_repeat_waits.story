# Cat's request is the first attempt, which a stuck gateway lets go late.
bob: lock seat/A1
ann: begin attempt:1
ann: lock seat/A1 seat/A2
cat: begin attempt:0 lease:60s
cat: lock seat/A2
bob: commit
---
bob: holds seat/A1=free
cat: fails (lock timeout)
ann: holds seat/A1=free seat/A2=free
bob: committed

