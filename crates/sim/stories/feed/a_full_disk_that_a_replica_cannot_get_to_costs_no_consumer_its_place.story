# The spare only learns, and has no store yet.
history 2s
fay: follow as outbox
advance 10s
pause fay
ann: put seat/A1 ann
ann: commit
advance 20s
add spare
stall stores of spare1
fill spare1
drain order3
advance 10s
resume fay
advance 1s
---
ann: committed
fay: is fed seat/A1=ann
