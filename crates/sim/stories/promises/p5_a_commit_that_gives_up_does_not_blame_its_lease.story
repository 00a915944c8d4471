# Ann's commit waits for Bob's row. She gives up the wait, and her rollback does not get through.
bob: lock seat/A2
ann: lock seat/A1
ann: put seat/A2 ann
ann: commit wait:1s
hold ann's rollback to seat
advance 7s
---
bob: holds seat/A2=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)

# She has stopped renewing. She hears of the wait, since nobody took her lease.
deliver
advance 1s
---
ann: fails (lock timeout)
