# Ann's coordinator has another old transaction, so it goes on sending pins after the detach.
# The price's shard gets a new leader, which reports between two reports of her primary.
history 1s
cat: put account/price 10
cat: commit
ann: get order/7
cat: put order/7 cat
cat: commit
1 ann: lock seat/A1
cat: put account/price 20
cat: commit
advance 1500ms
kill account1
advance 9s
ann: detach 1m
ann: begin
advance 20s
bob: resume ann
bob: get account/price
---
cat: committed
ann: reads order/7=free
cat: committed
ann: holds seat/A1=free
cat: committed
ann: detached
bob: resumed
bob: reads account/price=10
