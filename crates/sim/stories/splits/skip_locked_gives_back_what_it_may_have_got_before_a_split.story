# Ann has not heard that she got the second box. When she asks again, the first is free.
ann: lock order/7
bob: lock box/B1
hold replies to ann
ann: take 1 of box/B1 box/B2
bob: rollback
split box
lose
advance 1s
locks
---
ann: holds order/7=free
bob: holds box/B1=free
bob: rolled back
ann: holds box/B1=free
order/7: held by ann
box/B1: held by ann
