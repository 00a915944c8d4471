ann: put seat/A1 ann
ann: commit
bob: get seat/A1
cat: scan seat
dan: scan account
---
ann: committed
bob: reads seat/A1=ann
cat: reads seat/A1=ann
dan: reads nothing

# A refund frees the seat, credits an account and lowers the counter.
ann: delete seat/A1
ann: put account/ann 10
ann: put order/sold 0
ann: commit
bob: lock order/sold
cat: lock order/sold
dan: lock order/sold
---
ann: committed
bob: fails (conflict)
cat: fails (conflict)
dan: fails (conflict)
