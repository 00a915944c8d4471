# The order exists. Ann's lock on it is a vote, so only her primary knows that she has not deleted it.
dee: put order/7 paid
dee: put seat/left 50
dee: commit
ann: lock seat/A1
ann: lock order/7
bob: lock order/7=free
---
dee: committed
ann: holds seat/A1=free
ann: holds order/7=paid
bob: order/7 is not as expected

# She has deleted it, and its shard has not heard.
hold ann's resolve to order
ann: delete order/7
ann: commit
bob: lock order/7=free
bob: rollback
deliver
---
ann: committed
bob: holds order/7=free
bob: rolled back

# A counter differs when Bob comes, or once he is in line.
ann: begin
ann: take 1 from seat/left
cat: take 1 from seat/left
bob: begin
bob: lock seat/left=100
bob: lock seat/left=50
ann: commit
---
ann: has 1 from seat/left
cat: has 1 from seat/left
bob: seat/left is not as expected
ann: committed
bob: seat/left is not as expected
