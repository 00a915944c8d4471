# Ann starts at the timestamp that the account's shard took. Her primary hears of her only later.
history 10s
cat: put account/price 10
cat: commit
hold ann's lock to seat
ann: lock seat/A1 account/ann
cat: put account/price 20
cat: put seat/B1 cat
cat: commit
deliver
ann: detach 1m
kill ann
advance 40s
bob: resume ann
bob: get account/price
bob: put account/order 7
bob: commit
---
cat: committed [2 times]
ann: holds seat/A1=free account/ann=free
ann: detached
bob: resumed
bob: reads account/price=10
bob: committed
