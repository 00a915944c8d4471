# The offers alternate between two shards, and the first sixteen are gone.
8 fans: lock seat/A# account/A#
ann: lock seat/B1
bob: put account/B1 sold
bob: commit
cat: take 2 of seat/A0 account/A0 seat/A1 account/A1 seat/A2 account/A2 seat/A3 account/A3 seat/A4 account/A4 seat/A5 account/A5 seat/A6 account/A6 seat/A7 account/A7 seat/B1 account/B1=free seat/B2 account/B2=free seat/B3 account/B3
dan: lock seat/B3 account/B3
---
fans: holds seat/A0=free account/A0=free
fans: holds seat/A1=free account/A1=free
fans: holds seat/A2=free account/A2=free
fans: holds seat/A3=free account/A3=free
fans: holds seat/A4=free account/A4=free
fans: holds seat/A5=free account/A5=free
fans: holds seat/A6=free account/A6=free
fans: holds seat/A7=free account/A7=free
ann: holds seat/B1=free
bob: committed
cat: holds seat/B2=free account/B2=free
dan: holds seat/B3=free account/B3=free
