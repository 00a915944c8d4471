# Ann commits while the order's shard is gone. Cat's lock there is lost, so she must not commit.
ann: begin lease:60s
ann: lock seat/A1
ann: lock order.7
ann: put order.7 ann
cat: begin lease:60s
cat: lock account/cat
cat: lock order.8
cat: put order.8 cat
wipe order
ann: commit
restart order
advance 3s
accept risk at order1
accept risk at order2
accept risk at order3
advance 2s
abandon order
advance 3s
cat: commit
reopen order
bob: get order.7 order.8
---
ann: holds seat/A1=free
ann: holds order.7=free
cat: holds account/cat=free
cat: holds order.8=free
ann: committed
cat: rolled back (aborted)
bob: reads order.7=ann order.8=free
