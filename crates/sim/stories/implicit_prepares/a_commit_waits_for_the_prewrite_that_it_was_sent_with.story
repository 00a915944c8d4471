hold ann's prewrite to account
ann: lock order/7
ann: put order/7 ann
ann: put account/ann paid
ann: commit
bob: get order/7
---
ann: holds order/7=free
bob: reads order/7=free

# Cat reads just before the prewrite arrives, so only its answer keeps the commit above her.
cat: get account/ann &
advance 10ms
deliver
cat: get account/ann
---
cat: reads account/ann=free
ann: committed
cat: reads account/ann=free
