ann: lock order/7 account.ann
ann: lock account/ann
kill order2
kill order3
bob: get account/ann
cat: get account.ann
advance 1s
---
ann: holds order/7=free account.ann=free
ann: holds account/ann=free
bob: reads account/ann=free

restart order2
advance 1s
---
cat: reads account.ann=free
