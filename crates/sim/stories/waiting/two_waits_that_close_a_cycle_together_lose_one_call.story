# Neither waits at her own primary, and each starts to wait before the other's primary knows of it.
ann: lock order/1
bob: lock order/2
ann: lock seat/A1
bob: lock account/shop
kill meta
ann: lock account/shop &
bob: lock seat/A1 &
advance 10ms
---
ann: holds order/1=free
bob: holds order/2=free
ann: holds seat/A1=free
bob: holds account/shop=free
bob: fails (deadlock)

advance 1s
locks
---
seat/A1: held by ann
account/shop: held by bob; 1 waiting: ann
order/1: held by ann
order/2: held by bob
