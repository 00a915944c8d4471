# Two disks are intact, but one of them bears the child only once the parent has a leader. A repair would roll Ann back.
ann: lock order/7
plan box
power off seat3
advance 3s
power off seat2
wipe seat1
restart seat1
restart seat2
restart seat3
advance 3s
2 times: accept risk at seat2 intact; accept risk at seat3 intact; advance 4s
status box
ann: put order/7 paid
ann: commit
---
ann: holds order/7=free
box1 is a member, box2 is a member, box3 is a member
ann: committed
