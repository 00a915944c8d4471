# The first attempt's nonce outlives the counter's leader, and its checkpoint.
short logs
shop: put seat/left 1
shop: commit
ann: begin attempt:0 lease:60s
ann: lock order/7
ann: take 1 from seat/left
power off ann
10 times: shop: put seat/other x; shop: commit
---
shop: committed
ann: holds order/7=free
ann: has 1 from seat/left
shop: committed [10 times]

kill seat
restart seat
advance 3s
bob: take 1 from seat/left
cat: begin attempt:1
cat: take 1 from seat/left
advance 100ms
---
bob: fails (insufficient)
cat: has 1 from seat/left

# A debit that is first heard of at the commit does as well.
dan: begin attempt:2
dan: take 1 from seat/left
eve: begin attempt:3
eve: add -1 to seat/left
eve: commit
advance 100ms
shop: get seat/left
---
dan: has 1 from seat/left
eve: committed
shop: reads seat/left=0

