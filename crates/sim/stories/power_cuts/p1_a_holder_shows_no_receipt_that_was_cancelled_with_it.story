# The meta group never hears seat2 cancel, and one of its receipts reaches seat1 late.
cut seat3
advance 2s
back up seat2
copy receipts of seat2
advance 100ms
let through
kill meta
heal seat3
advance 1s
deliver first
cut seat1
restart meta
advance 2s
ann: put seat/A1 ann
ann: commit
advance 1s
power off seat3
reimage seat2
heal seat1
restart seat2
advance 2s
status seat
bob: get seat/A1
restart seat3
advance 3s
---
ann: committed
seat1 is a member, seat2 is not yet a member, seat3 is down
bob: reads seat/A1=ann
