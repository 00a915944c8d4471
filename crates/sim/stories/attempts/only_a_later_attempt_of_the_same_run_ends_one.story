# Another buyer, the same attempt again, and a late copy of an earlier one are all rivals.
ann: begin attempt:1
ann: lock seat/A1
ann: lock account/ann
bob: begin attempt:2 run:8
bob: lock seat/A1 wait:0s
bob: lock account/ann wait:0s
bob: begin attempt:1
bob: lock seat/A1 wait:0s
bob: begin attempt:0
bob: lock seat/A1 wait:0s
advance 1s
ann: commit
---
ann: holds seat/A1=free
ann: holds account/ann=free
bob: seat/A1 is locked
bob: account/ann is locked
bob: seat/A1 is locked [2 times]
ann: committed

