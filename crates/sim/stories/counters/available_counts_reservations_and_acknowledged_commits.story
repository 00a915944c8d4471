# Of ten tickets Ann has three. Bob's restock counts once it is acknowledged, although the counter's shard has not heard.
dee: available seat/left
dee: put seat/left 10
dee: commit
ann: take 3 from seat/left
bob: lock order/7
bob: add 5 to seat/left
cat: available seat/left
hold bob's resolve to seat
bob: commit
cat: available seat/left
deliver
ann: rollback
cat: available seat/left
---
dee: could take 0
dee: committed
ann: has 3 from seat/left
bob: holds order/7=free
cat: could take 7
bob: committed
cat: could take 12
ann: rolled back
cat: could take 15

# So does a put. A row below zero has nothing to take, and a word is no number.
eve: lock order/8
eve: lock seat/left
eve: put seat/left -2
eve: put seat/A1 eve
cat: available seat/left
hold eve's resolve to seat
eve: commit
cat: available seat/left
deliver
cat: available seat/A1
---
eve: holds order/8=free
eve: holds seat/left=15
cat: could take 15
eve: committed
cat: could take 0
cat: fails (invalid)
