# Ann's primary keeps her value for the child, whose only two disks are lost. The third has her vote, and no split.
ann: lock order/7 seat/A1 box/B1
ann: put seat/A1 ann
ann: put box/B1 ann
ann: stop at BeforeResolve
ann: commit
kill ann
plan box
kill seat3
hold messages of box
advance 12s
wipe seat1
wipe seat2
lose
restart seat1
restart seat2
restart seat3
advance 3s
accept risk at seat1
accept risk at seat2
advance 8s
bob: get seat/A1 box/B1
---
ann: holds order/7=free seat/A1=free box/B1=free
ann: stops
bob: reads seat/A1=ann box/B1=ann
