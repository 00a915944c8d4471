# Each gets one of the two rows. Ann asks for the account before Bob has given it back.
ann: lock order/7
bob: lock order/8
hold ann's lock to account
ann: lock seat/A1 account/shop
hold bob's release to account
bob: lock seat/A1 account/shop
deliver first
advance 3s
ann: commit
---
ann: holds order/7=free
bob: holds order/8=free
ann: holds seat/A1=free account/shop=free
ann: committed
bob: holds seat/A1=free account/shop=free
