# The row shows before the primary has the hold, and nothing would mean that it has ended.
ann: lock order/7
hold ann's detach to order
ann: detach 10m seat/A1=ann
bob: get seat/A1
bob: find seat/A1
advance 500ms
---
ann: holds order/7=free
bob: reads seat/A1=ann

deliver
---
ann: detached
bob: finds ann, 600 s left

# Dee dies before her detach arrives, so it looks like a lapse.
dee: begin lease:2s
dee: lock order/8
hold dee's detach to order
dee: detach 10m seat/B1=dee
bob: find seat/B1
kill dee
lose
advance 3s
rows seat
---
dee: holds order/8=free
verdict: dee rolled back (lease expired)
bob: finds no hold
seat: seat/A1=ann

op: abort ann
advance 200ms
---
op: learns that it rolled back (aborted)
