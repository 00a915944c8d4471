# Ann's primary is away, and her lease has time left. A new leader of the seat's shard goes on waiting.
kill seat3
ann: begin lease:60s
ann: lock order/7
ann: lock seat.A1
ann: put seat.A1 ann
pause order
wipe seat1
wipe seat2
restart seat1
restart seat2
restart seat3
advance 2s
accept risk at seat1
advance 2s
cat: lock account/cat
kill seat3
advance 1s
restart seat3
bob: lock seat.A1
advance 3s
---
ann: holds order/7=free
ann: holds seat.A1=free
cat: holds account/cat=free

resume order
advance 3s
ann: commit
---
verdict: bob rolled back (it had no record)
bob: holds seat.A1=free
ann: rolled back (aborted)

# The fence is logged once, so what begins afterwards is left alone.
kill seat.leader
kill order.leader
advance 2s
bob: commit
cat: commit
---
bob: committed
cat: committed
