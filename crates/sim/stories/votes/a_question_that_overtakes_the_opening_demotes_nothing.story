hold ann's lock to order
ann: lock order/7 account.ann
bob: get account.ann
advance 100ms
cat: get account.ann
deliver
---
bob: reads account.ann=free
cat: reads account.ann=free
ann: holds order/7=free account.ann=free

dan: get account.ann
ann: put account.ann paid
ann: commit
dan: get account.ann
---
dan: reads account.ann=free
ann: committed
dan: reads account.ann=free
