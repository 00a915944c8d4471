# Ann commits, and the seat's shard cannot hear of it for far longer than history is kept.
history 3s
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeResolve
ann: commit
kill ann
cut seat from order account
advance 30s
locks
---
ann: holds order/7=free
ann: stops
seat/A1: prewritten by ann

heal seat
advance 2s
bob: scan
---
bob: reads order/7=ann seat/A1=ann
