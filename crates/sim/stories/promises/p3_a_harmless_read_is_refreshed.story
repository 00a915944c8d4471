# Bob has read a price and a range that nobody changes, so Ann's sale is no conflict.
bob: lock seat/A2
bob: get account/price
bob: scan seat
ann: put order/sold 1
ann: put order/7 ann
ann: commit
bob: lock order/sold
bob: get order/7
bob: put order/sold 2
bob: commit
---
bob: holds seat/A2=free
bob: reads account/price=free
bob: reads nothing
ann: committed
bob: holds order/sold=1
bob: reads order/7=ann
bob: committed
