# Ann holds two locks and Cat a snapshot, and both fall idle. Bob goes on writing, and Dan takes one look.
history 3s
bob: put account/shop 10
bob: put account/gone 1
bob: commit
ann: lock seat/A1 order/7
cat: get account/shop
advance 1s
bob: put account/shop 20
bob: delete account/gone
bob: put account/brief 1
bob: token
bob: commit
dan: get account/shop
dan: rollback
---
bob: committed
ann: holds seat/A1=free order/7=free
cat: reads account/shop=10
bob: committed
dan: reads account/shop=20
dan: rolled back

# What came after their snapshots is collected all the same: Dan's view, and Bob's verdict.
eve: put account/shop 30
eve: delete account/brief
eve: commit
advance 30s
fay: begin as of dan
fay: get account/shop
eve: outcome bob
---
eve: committed
fay: fails (too old)
eve: fails (too old)

# They still see what they saw, and Cat still conflicts on a row that came and went.
ann: scan account
cat: scan account
cat: put account/brief 2
cat: commit
---
ann: reads account/gone=1 account/shop=10
cat: reads account/gone=1 account/shop=10
cat: fails (conflict)

# Ann commits. A lock that moves Gus's old snapshot takes him to one that is kept.
ann: put seat/A1 ann
ann: commit
gus: lock seat/B1
advance 1s
bob: put account/late 1
bob: commit
advance 1s
bob: put account/shop 40
bob: commit
advance 30s
gus: lock account/late
gus: get account/shop
---
ann: committed
gus: holds seat/B1=free
bob: committed [2 times]
gus: holds account/late=1
gus: reads account/shop=40

# An old transaction that has taken no lock commits.
hal: get account/shop
advance 30s
hal: put order/8 hal
hal: commit
---
hal: reads account/shop=40
hal: committed

# One that was settled while it idled is still told so, after its verdict has been collected.
ivy: lock seat/C1
ivy: token
bob: settle ivy
advance 30s
ivy: commit
---
ivy: holds seat/C1=free
bob: learns that it rolled back (on request)
ivy: rolled back (on request)
