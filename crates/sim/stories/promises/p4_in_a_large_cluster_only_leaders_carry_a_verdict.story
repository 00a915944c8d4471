# The verdict is urgent, so each row's leader relays it to the other. No follower is dialled.
large cluster
ann: lock order/7
ann: lock seat/A1
ann: lock account/ann
bob: lock seat/A1
kill ann
watch questions for 7s
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: holds account/ann=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
3 nodes took part
