# The old leader stands still with most of its ceiling left, and its successor's word does not reach the oracle.
cut ann from seat1
ann: get seat/A3
advance 12s
ann: begin
plan box
advance 100ms
bob: get seat/A2
hold messages of seat &
cut bob from seat2 seat3 &
suspend seat1 &
reset seat1 &
advance 1ms
cut seat1 from seat2 seat3 &
await seat2 is born
advance 5ms
---
ann: reads seat/A3=free
bob: reads seat/A2=free

ann: put box/B1 ann &
ann: commit
bob: begin &
bob: get order/7 &
advance 5ms
bob: get box/B1 &
resume seat1
---
bob: reads order/7=free

heal bob
advance 1s
---
bob: reads box/B1=free
ann: committed
