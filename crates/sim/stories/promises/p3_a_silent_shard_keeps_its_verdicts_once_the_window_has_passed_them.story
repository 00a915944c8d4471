# The seat's shard is silent for so long that the window, which stays a lease behind for it, has passed Ann's verdict.
history 3s
cat: get order/7
cat: rollback
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeResolve
ann: commit
kill ann
kill seat
advance 1330s
---
cat: reads order/7=free
cat: rolled back
ann: holds order/7=free
ann: stops

# After 22 min and one report the other shards' old versions are collected, but not the verdict that it needs.
bob: begin as of cat
bob: get order/7
restart seat
advance 3s
dan: scan
---
bob: fails (too old)
dan: reads order/7=ann seat/A1=ann
