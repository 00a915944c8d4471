ann: begin attempt:1
ann: prelock seat/A1 seat/A2 seat/A3
bob: take 1 of seat/A1
bob: first of seat/A2
bob: lock seat/A3 wait:0s
---
ann: prelocked
bob: holds seat/A1=free
bob: holds group 0: seat/A2=free
bob: holds seat/A3=free

ann: begin attempt:2
ann: prelock seat/A1
bob: detach 15m
advance 500ms
ann: begin attempt:3
ann: prelock seat/A1
cat: resume bob
cat: commit
---
bob: detached
ann: may not prelock seat/A1 [2 times]
cat: resumed
cat: committed

