dan: follow
ann: lock order/7
ann: put box/B1 ann
hold ann's prewrite to seat
ann: commit
split box &
lose
advance 1s
---
ann: holds order/7=free
ann: committed
dan: is fed box/B1=ann
