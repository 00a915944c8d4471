ann: lock seat/A1
ann: detach 5m
bob: resume ann
kill bob
cat: lock seat/A1
advance 5200ms
---
ann: holds seat/A1=free
ann: detached
bob: resumed
verdict: ann rolled back (lease expired)
cat: holds seat/A1=free
