# The seat is refunded behind the old leader's back. That leader must not tell Bob that it is sold.
ann: put seat/A1 ann
ann: commit
bob: get seat/A2
suspend seat1 &
cut seat1 from seat2 seat3 ann
advance 1s
ann: delete seat/A1
ann: commit
advance 1s
cut bob from seat2 seat3
bob: begin lease:20s
bob: get order/7
bob: lock seat/A1=free
resume seat1
---
ann: committed
bob: reads seat/A2=free
ann: committed
bob: reads order/7=free

heal bob
advance 2s
---
bob: holds seat/A1=free
