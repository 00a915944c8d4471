# The counter is short only by her own reservation, so she is never told that it has sold out.
shop: put seat/left 1
shop: commit
ann: begin attempt:0 lease:60s
ann: lock order/7
ann: take 1 from seat/left
power off ann
cut order
bob: begin attempt:1
bob: take 1 from seat/left
advance 11s
---
shop: committed
ann: holds order/7=free
ann: has 1 from seat/left
bob: fails (unavailable)
verdict: bob rolled back (it had no record)

# Her coordinator brings the word while the two shards are cut apart.
heal order
cut order from seat
advance 2s
bob: begin attempt:2
bob: take 1 from seat/left
advance 3s
---
bob: has 1 from seat/left

