# Were Ann to prewrite the box and then wait for the seat, Bob would get the seat before her, and wait for the box.
cat: lock seat/A1
ann: lock order/7
ann: get seat/A2
ann: put seat/A1 ann
ann: put box/B1 ann
ann: stop at PrewriteSent
hold ann's prewrite to seat
ann: commit
split box
lose
ann: stop at PrewriteSent
ann: go on
bob: lock seat/A1 box/B1
ann: go on
cat: rollback
advance 1s
bob: rollback
---
cat: holds seat/A1=free
ann: holds order/7=free
ann: reads seat/A2=free
ann: stops [2 times]
bob: holds seat/A1=free box/B1=free
cat: rolled back
ann: committed
bob: rolled back
