# Both leaders can send but not hear, one after the other, as Ann's lease ends.
ann: lock order/7
ann: lock seat/A1
power off ann &
bob: lock seat/A1 &
advance 4700ms
deafen order.leader &
advance 700ms
deafen seat.leader &
advance 1600ms
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
