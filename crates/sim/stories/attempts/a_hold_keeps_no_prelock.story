# Ann's second attempt picks another seat, so Bob can refund his while she pays.
ann: begin attempt:1
ann: insist on account/bob
ann: prelock seat/A1 order/7
ann: lock seat/B1
ann: put order/7 B1
ann: detach 5s
bob: lock seat/A1 account/bob wait:1s
bob: lock order/7 wait:0s
advance 1s
cat: resume ann
cat: commit
---
ann: prelocked [2 times]
ann: holds seat/B1=free
ann: detached
bob: holds seat/A1=free account/bob=free
bob: order/7 is locked
cat: resumed
cat: committed

