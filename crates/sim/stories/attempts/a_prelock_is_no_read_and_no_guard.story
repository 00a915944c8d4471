# The work's first read takes its snapshot.
ann: begin attempt:1 pinned
ann: prelock seat/A1
bob: put order/last 7
bob: commit
ann: get order/last
---
ann: prelocked
bob: committed
ann: reads order/last=7

# Work that reads nothing cannot conflict. Nor does its commit hide the seat from an older snapshot.
cat: begin pinned
cat: get seat/A1
ann: begin attempt:2
ann: prelock seat/A1
bob: put order/last 8
bob: commit
ann: put order/last 9
ann: commit
cat: take 1 of seat/A1
---
cat: reads seat/A1=free
ann: prelocked
bob: committed
ann: committed
cat: holds seat/A1=free

