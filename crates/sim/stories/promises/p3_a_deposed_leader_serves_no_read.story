# Bob can reach only a leader that has been replaced, and whose clock stood still meanwhile.
bob: get seat/A2
suspend seat1 &
cut seat1 from seat2 seat3
advance 1s
cut ann from seat1
ann: put seat/A1 ann
ann: commit
advance 1s
cut bob from seat2 seat3
bob: begin
bob: get order/7
bob: get seat/A1
resume seat1
advance 1s
---
bob: reads seat/A2=free
ann: committed
bob: reads order/7=free

heal bob
advance 1s
---
bob: reads seat/A1=ann
