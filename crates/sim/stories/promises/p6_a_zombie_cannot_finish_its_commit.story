# Ann is paused with every prewrite durable, and only the commit request left to send.
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeCommit
ann: commit
suspend ann
advance 13s
resume ann &
ann: go on
bob: scan
---
ann: holds order/7=free
ann: stops
verdict: ann rolled back (lease expired)
ann: rolled back (lease expired)
bob: reads nothing
