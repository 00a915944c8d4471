ann: begin hold:12s
ann: lock seat/A1
advance 7s
ann: detach 1m
bob: resume ann
cat: lock seat/A1
advance 4s
---
ann: holds seat/A1=free
ann: detached
bob: resumed

advance 1s
bob: commit
---
verdict: bob rolled back (held too long)
verdict: ann rolled back (held too long)
cat: holds seat/A1=free
bob: rolled back (held too long)
