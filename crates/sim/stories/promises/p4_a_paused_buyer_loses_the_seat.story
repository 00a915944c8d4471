# A paused buyer loses the seat only after her primary says so.
ann: lock order/7
ann: lock seat/A1
pause ann
bob: lock seat/A1
advance 4s
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
seat/A1: held by ann; 1 waiting: bob
order/7: held by ann

advance 2s
---
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free

# She wakes eight seconds past her lease.
advance 7s
resume ann &
ann: put seat/A1 ann &
ann: commit
---
ann: rolled back (lease expired)
