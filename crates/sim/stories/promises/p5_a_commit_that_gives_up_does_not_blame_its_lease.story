# Ann's commit waits for Bob's row. Then she reaches only a follower that has no link to the leader.
bob: lock seat/A2
ann: lock seat/A1
ann: put seat/A2 ann
ann: commit wait:1s
cut ann from seat1 seat2
cut seat1 from seat3
advance 7s
---
bob: holds seat/A2=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)

# She gave up the wait, and stopped renewing. She hears of the wait, since nobody took her lease.
heal seat1
advance 1s
---
ann: fails (lock timeout)
