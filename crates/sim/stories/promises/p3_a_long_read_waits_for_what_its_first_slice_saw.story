# Ann's commit is only in the log of a leader that is cut off. Bob's first slice sees it, and his last does not.
small slices
ann: lock seat/A1
bob: get seat/A2
cut seat1 from seat2 seat3 &
ann: put seat/A1 ann &
ann: commit &
advance 5ms
kill ann &
bob: begin &
bob: get seat/A1 seat/A3 &
advance 5ms
cat: get seat/A2
---
ann: holds seat/A1=free
bob: reads seat/A2=free
cat: reads seat/A2=free

advance 6s
---
bob: reads seat/A1=free seat/A3=free
verdict: ann rolled back (lease expired)
