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
