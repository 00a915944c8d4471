# Cat stands in line at the lower shard alone. Each row is the lower once.
ann: lock seat/A1
bob: lock order/1
cat: lock account/cat
cat: lock seat/A1=free order/1=free
bob: put order/1 bob
bob: commit
advance 2s
---
ann: holds seat/A1=free
bob: holds order/1=free
cat: holds account/cat=free
bob: committed
cat: order/1 is not as expected

bob: begin
bob: lock order/2
cat: lock seat/A1=free order/2=free
ann: put seat/A1 ann
ann: commit
advance 2s
---
bob: holds order/2=free
ann: committed
cat: seat/A1 is not as expected
