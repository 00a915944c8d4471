# Once something that it read has changed, or when it is pinned, a row that has changed is a conflict.
bob: get order/7
cat: begin pinned
cat: lock seat/A2
ann: put account/shop 10
ann: put order/7 ann
ann: commit
bob: lock account/shop
cat: lock account/shop
---
bob: reads order/7=free
cat: holds seat/A2=free
ann: committed
bob: fails (conflict)
cat: fails (conflict)

# Bob goes on at his old timestamp, and holds nothing of the failed call.
bob: lock seat/A1
bob: get order/7 account/shop
dan: lock account/shop wait:0s
---
bob: holds seat/A1=free
bob: reads order/7=free account/shop=free
dan: holds account/shop=10
