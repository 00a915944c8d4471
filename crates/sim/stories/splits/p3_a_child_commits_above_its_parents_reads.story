# The child cannot reach the oracle, and has not itself served Bob's read.
ann: lock order/7
plan box
advance 150ms
bob: get box/B1
await seat1 is born
cut seat from meta order account &
ann: put order/7 paid
ann: put box/B1 ann
ann: commit
advance 2s
bob: get order/7
---
ann: holds order/7=free
bob: reads box/B1=free
ann: committed
bob: reads order/7=free
