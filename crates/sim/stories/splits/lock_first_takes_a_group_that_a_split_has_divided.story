# The parent has granted the second group, unheard. The first is free by the time that Ann asks both shards.
ann: lock order/7
bob: lock box/B1
hold replies to ann
ann: first of seat/A1 box/B1 or seat/A2 box/B2
bob: rollback
split box
lose
advance 1s
locks
---
ann: holds order/7=free
bob: holds box/B1=free
bob: rolled back
ann: holds group 0: seat/A1=free box/B1=free
seat/A1: held by ann
order/7: held by ann
box/B1: held by ann
