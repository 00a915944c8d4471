# Bob reads after Ann has begun, and before she locks. Only her vote's floor tells her primary of that.
ann: lock order/7
bob: get account.ann
ann: lock account.ann
ann: put account.ann paid
ann: commit
bob: get account.ann
---
ann: holds order/7=free
bob: reads account.ann=free
ann: holds account.ann=free
ann: committed
bob: reads account.ann=free
