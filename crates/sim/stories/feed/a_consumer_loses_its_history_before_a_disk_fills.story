# The disk is a follower's, on a node that leads nothing.
history 2s
fay: follow as outbox
advance 10s
pause fay
ann: put seat/A1 ann
ann: commit
advance 20s
fill order3
advance 10s
resume fay
advance 1s
---
ann: committed
fay: fails (too old)
