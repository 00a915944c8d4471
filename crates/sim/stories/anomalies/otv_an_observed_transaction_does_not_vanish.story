# Cat has seen half of Ann's purchase. Bob overwrites it, and she still sees the other half.
ann: put seat/A1 ann
ann: put order/7 ann
ann: commit
bob: lock seat/A1 order/7
cat: get seat/A1
bob: put seat/A1 bob
bob: put order/7 bob
bob: commit
cat: get order/7
---
ann: committed
bob: holds seat/A1=ann order/7=ann
cat: reads seat/A1=ann
bob: committed
cat: reads order/7=ann
