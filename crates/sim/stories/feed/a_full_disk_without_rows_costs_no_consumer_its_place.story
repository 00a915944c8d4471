# The meta group keeps no history, and neither does a node that has been drained.
history 2s
fay: follow as outbox
advance 10s
pause fay
ann: put seat/A1 ann
ann: commit
advance 20s
add spare
drain order3
advance 10s
fill order3
fill meta2
advance 10s
resume fay
advance 1s
---
ann: committed
fay: is fed seat/A1=ann
