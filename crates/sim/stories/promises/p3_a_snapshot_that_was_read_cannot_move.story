# After a plain read, or when pinned, a row that has changed is a conflict.
bob: get order/7
cat: begin pinned
cat: lock seat/A2
ann: put account/shop 10
ann: commit
bob: lock account/shop
cat: lock account/shop
---
bob: reads order/7=free
cat: holds seat/A2=free
ann: committed
bob: fails (conflict)
cat: fails (conflict)
