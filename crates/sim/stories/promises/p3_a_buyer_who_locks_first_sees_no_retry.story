# Bob has read only what he holds, so his snapshot moves up to Ann's commit and he keeps his lock.
ann: lock account/shop
bob: lock seat/A2
bob: lock account/shop
ann: put account/shop 10
ann: put order/7 ann
ann: commit
bob: get order/7
bob: put account/shop 20
bob: commit
---
ann: holds account/shop=free
bob: holds seat/A2=free
ann: committed
bob: holds account/shop=10
bob: reads order/7=ann
bob: committed
