ann: lock order/7
ann: lock seat/A1 box/B1
hold ann's release to seat
ann: unlock seat/A1 box/B1
split box &
lose
advance 1s
locks
---
ann: holds order/7=free
ann: holds seat/A1=free box/B1=free
ann: unlocked
order/7: held by ann
