# Bob is committing a ticket. He has only locked the guard, which Ann and Cat have read.
ann: begin serializable
cat: begin serializable
ann: get account.guard
dan: put account.price 5
dan: commit
cat: scan limit:1
bob: begin serializable
bob: lock order/7
bob: get order/1
bob: lock account.guard
bob: put account/ticket bob
bob: stop at BeforeCommit
bob: commit
ann: put seat/A1 ann
ann: commit wait:0s
cat: put seat/A2 cat
cat: commit wait:0s
bob: go on
---
ann: reads account.guard=free
dan: committed
cat: reads account.price=5
bob: holds order/7=free
bob: reads order/1=free
bob: holds account.guard=free
bob: stops
ann: committed
cat: committed
bob: committed
