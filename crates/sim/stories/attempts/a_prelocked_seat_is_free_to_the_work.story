# Ann's first attempt lost three seats, which have been refunded since.
ann: begin attempt:1
ann: insist on seat/A3
ann: prelock seat/A1 seat/A2
ann: take 1 of seat/A1=free seat/B1=free
ann: first of seat/A2=free seat/A3=free or seat/B1=free
ann: take 1 of seat/A1 seat/A2 seat/A3
---
ann: prelocked [2 times]
ann: holds seat/A1=free
ann: holds group 0: seat/A2=free seat/A3=free
ann: holds nothing

