# Ann commits 10 s after Bob's snapshot, and he sees it. Cat's is from before her shard was cut off, and Dee's from after.
cat: get order/1
ann: lock seat/A1
ann: put seat/A1 ann
advance 3s
cut seat from meta
pause ann
advance 1s
bob: get order/1
resume ann
advance 10s
kill meta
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
