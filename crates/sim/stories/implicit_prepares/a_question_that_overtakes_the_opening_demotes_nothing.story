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

# She commits so soon after Dan's read that her primary's last timestamp is below it.
ann: put account.ann paid
eve: get order/9 &
advance 5ms
dan: get account.ann &
advance 10ms
ann: commit
dan: get account.ann
---
eve: reads order/9=free
dan: reads account.ann=free
ann: committed
dan: reads account.ann=free
