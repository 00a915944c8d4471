# The backup is of a cluster that is two days older.
history 60s
fay: follow as outbox
advance 10s
cat: put account/price 10
cat: commit
ann: get order/7
ann: rollback
pause fay
cat: put account/price 20
cat: token
cat: commit
skip 48h
advance 20s
kill meta.leader
advance 20s
bob: begin as of ann
bob: get account/price
bob: outcome cat
bob: rollback
resume fay
advance 1s
---
cat: committed
fay: is fed account/price=10
ann: reads order/7=free
ann: rolled back
cat: committed
bob: reads account/price=10
bob: learns that it committed
bob: rolled back
fay: is fed account/price=20

# The window still ends.
advance 60s
bob: begin as of ann
bob: get account/price
---
bob: fails (too old)
