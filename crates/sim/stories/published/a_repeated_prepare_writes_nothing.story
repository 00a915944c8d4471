map: follow
ann: lock order/7
ann: lock seat/A1=free
copy ann's prepare to seat
ann: detach 1m seat/A1=ann
deliver
advance 200ms
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
map: is fed seat/A1=ann

op: abort ann
advance 200ms
---
op: learns that it rolled back (aborted)
map: is fed seat/A1=free
