# Ann's add commits first and below Bob's, but the counter's shard hears of it last.
ann: lock order/7
ann: add 1 to account/sold
ann: stop at BeforeResolve
ann: commit
cat: get seat/A9
fay: follow from cat
bob: lock seat/A1
bob: add 10 to account/sold
bob: commit
advance 100ms
---
ann: holds order/7=free
ann: stops
cat: reads seat/A9=free
bob: holds seat/A1=free
bob: committed
fay: is fed account/sold=11
