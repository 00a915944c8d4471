# Ann's first call fails at its primary, and the rollback of what it got elsewhere is delayed.
bob: put seat/A1 bob
bob: commit
hold ann's resolve to account
ann: lock seat/A1=free account/ann
let through
---
bob: committed
ann: seat/A1 is not as expected

# She goes on under a new identity, with another primary, and prewrites the same account.
ann: lock order/7
ann: lock account/ann
advance 200ms
ann: put order/7 ann
ann: put account/ann paid
ann: stop at BeforeCommit
ann: commit
---
ann: holds order/7=free
verdict: ann rolled back (it had no record)
ann: holds account/ann=free
ann: stops

# The old verdict arrives, and touches nothing.
deliver
locks
ann: go on
cat: scan
---
account/ann: prewritten by ann
order/7: held by ann
ann: committed
cat: reads account/ann=paid order/7=ann seat/A1=bob
