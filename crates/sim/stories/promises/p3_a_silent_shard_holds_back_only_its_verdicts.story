# Ann commits, and the seat's shard is then silent for far longer than history is kept or any hold lasts.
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
advance 663s
---
cat: reads order/7=free
cat: rolled back
ann: holds order/7=free
ann: stops

# After 11 min and one report the other shards' old versions are collected, but not the verdict that it needs.
bob: begin as of cat
bob: get order/7
restart seat
advance 3s
dan: scan
---
bob: fails (too old)
dan: reads order/7=ann seat/A1=ann
