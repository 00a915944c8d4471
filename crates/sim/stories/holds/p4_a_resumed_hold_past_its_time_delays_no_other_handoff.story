# A deadline that is long past is the sign of an outage, after which a new leader waits longer. A resumed hold's is not.
cat: lock seat/C1
cat: detach 2s
dan: resume cat
advance 5s
ann: lock seat/A1
kill ann
bob: lock seat/A1
advance 4800ms
pause seat.leader
advance 900ms
---
cat: holds seat/C1=free
cat: detached
dan: resumed
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
