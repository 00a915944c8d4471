# Ann's record stays with the seats. Her box goes to the child, and Bob and Cat go with it in their order.
ann: lock seat/A1 box/B1
ann: put seat/A1 ann
ann: put box/B1 ann
bob: lock box/B1
cat: lock box/B1
split box
advance 8s
locks
---
ann: holds seat/A1=free box/B1=free
seat/A1: held by ann
box/B1: held by ann; 2 waiting: bob cat

ann: commit
bob: rollback
dan: scan
---
ann: committed
bob: holds box/B1=ann
bob: rolled back
cat: holds box/B1=ann
dan: reads box/B1=ann seat/A1=ann
