ann: lock order/1
ann: add 5 to account/shop
copy ann's prewrite to account
ann: commit
advance 200ms
deliver
locks
---
ann: holds order/1=free
ann: committed
account/shop: prewritten by ann

# The watch brings her commit's verdict once more.
advance 6s
locks
bob: get account/shop
---
no locks
bob: reads account/shop=5
