cut account from order seat
ann: lock order/7
ann: put account/ann paid
ann: commit
advance 200ms
bob: get account/ann
---
ann: holds order/7=free
ann: committed
bob: reads account/ann=paid
