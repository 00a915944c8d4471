# The seats' shard has heard of no timestamp as new as Bob's, until he asks it. Otherwise he would see Ann's commit.
ann: lock seat/A1
ann: put seat/A1 ann
advance 1s
cut seat from meta account order
cut ann from meta account order
bob: get order/1
bob: date on seat
kill meta
advance 10s
ann: commit
advance 3s
bob: get seat/A1
restart meta
heal seat
advance 3s
bob: date on seat
---
ann: holds seat/A1=free
bob: reads order/1=free
bob: has a time of day
ann: committed
bob: reads seat/A1=free
bob: has a time of day
