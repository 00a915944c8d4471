# Ann's snapshot is pinned, and older than the verdicts that are kept. So her rollback leaves none.
history 3s
ann: get seat/A1
advance 30s
ann: lock seat/A0=sold
hold ann's lock to seat
ann: lock seat/A1
ann: cancel
deliver
locks
---
ann: reads seat/A1=free
ann: seat/A0 is not as expected
no locks
