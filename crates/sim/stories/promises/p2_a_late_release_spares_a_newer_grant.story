# Ann gives up a call, and a copy of its release is delayed. She asks again and gets the seat.
bob: lock seat/A1
ann: lock order/7
copy ann's release to seat
ann: lock seat/A1
ann: cancel
let through
ann: lock seat/A1
bob: rollback
---
bob: holds seat/A1=free
ann: holds order/7=free
ann: holds seat/A1=free
bob: rolled back

deliver
cat: lock seat/A1 wait:0s
locks
---
cat: seat/A1 is locked
seat/A1: held by ann
order/7: held by ann
