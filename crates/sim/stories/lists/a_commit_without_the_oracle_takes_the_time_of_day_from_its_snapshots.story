# Ann commits 10 s after Bob's snapshot, and he sees it. Cat's is from before the seats' shard last heard the oracle, and Dee's from after.
cat: get order/1
ann: lock seat/A1
ann: put seat/A1 ann
advance 1s
cut seat from meta account order
cut ann from meta account order
bob: get order/1
kill meta
advance 10s
ann: commit
advance 3s
kill seat.leader
restart meta
heal seat
advance 3s
bob: get seat/A1
dee: get order/1
cat: date on seat
bob: date on seat
bob: date on order
dee: date on seat
---
cat: reads order/1=free
ann: holds seat/A1=free
bob: reads order/1=free
ann: committed
bob: reads seat/A1=ann
dee: reads order/1=free
cat: has a time of day
bob: has no time of day
bob: has a time of day
dee: has a time of day
