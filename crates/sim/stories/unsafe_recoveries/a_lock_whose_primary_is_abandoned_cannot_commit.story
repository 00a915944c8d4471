# Ann's record is lost with all three disks, and her lease has time left. Bob gets the seat only once she cannot have it.
ann: begin lease:60s
ann: lock order/7
ann: lock seat.A1
ann: put seat.A1 ann
wipe order
restart order
advance 3s
accept risk at order1
accept risk at order2
accept risk at order3
advance 2s
bob: lock seat.A1
advance 2s
---
ann: holds order/7=free
ann: holds seat.A1=free

abandon order
advance 3s
ann: commit
---
verdict: ann rolled back (it had no record)
bob: holds seat.A1=free
ann: rolled back (lease expired)

# He began before the repair, which ends every such transaction.
bob: commit
bob: lock seat.A1
bob: put seat.A1 bob
bob: put order/8 bob
bob: commit
cat: get seat.A1 order/8
---
bob: rolled back (aborted)
bob: holds seat.A1=free
bob: committed
cat: reads seat.A1=bob order/8=bob
