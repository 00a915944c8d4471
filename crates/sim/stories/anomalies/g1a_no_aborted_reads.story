# Ann's values reach a shard, but she never commits. Nobody sees them.
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeCommit
ann: commit
kill ann
locks
bob: get seat/A1 order/7
---
ann: holds order/7=free
ann: stops
seat/A1: prewritten by ann
order/7: held by ann
bob: reads seat/A1=free order/7=free

advance 7s
cat: scan
---
verdict: ann rolled back (lease expired)
cat: reads nothing
