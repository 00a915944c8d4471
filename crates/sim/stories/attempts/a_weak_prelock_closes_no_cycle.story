# Each makes one lock call, and two single calls never deadlock.
ann: begin attempt:1
ann: prelock order/7
bob: lock seat/A1 order/7
ann: lock seat/A1
advance 1s
bob: commit
---
ann: prelocked
bob: holds seat/A1=free order/7=free
ann: holds seat/A1=free
bob: committed

