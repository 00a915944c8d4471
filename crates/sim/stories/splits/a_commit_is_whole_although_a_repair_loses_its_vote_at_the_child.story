# The child is born again from the third disk, which has nothing of Ann's. Her primary still has the value.
plan wallet
kill account3
advance 3s
ann: get wallet.bob
ann: begin
ann: lock order/7
ann: lock wallet.ann
wipe account1
wipe account2
ann: put order/7 paid
ann: put wallet.ann empty
ann: commit
restart account1
restart account2
restart account3
advance 3s
accept risk at account1
accept risk at account2
advance 8s
bob: get order/7 wallet.ann
---
ann: reads wallet.bob=free
ann: holds order/7=free
ann: holds wallet.ann=free
ann: committed
bob: reads order/7=paid wallet.ann=empty
