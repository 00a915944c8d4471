# A copy of Ann's prewrite arrives after she has committed and Bob has returned the seat.
ann: lock order/7
copy ann's prewrite to seat
ann: put seat/A1 ann
ann: commit
bob: delete seat/A1
bob: commit
deliver
locks
cat: get seat/A1
---
ann: holds order/7=free
ann: committed
bob: committed
no locks
cat: reads seat/A1=free
