# Nobody has Ann's handle, so her seat must not stay held, and her commit must not pass for one that was left to a resumer.
ann: lock seat/A1 order/7
ann: put seat/A1 ann
ann: cancel at answer
ann: detach 5m
locks
ann: commit
---
ann: holds seat/A1=free order/7=free
no locks
ann: rolled back (on request)

# A resumer knows the next handle beforehand, so the hold stays.
bob: lock seat/B1
bob: detach 5m
cat: resume bob
cat: cancel at answer
cat: detach 5s
locks
advance 8s
---
bob: holds seat/B1=free
bob: detached
cat: resumed
seat/B1: held by bob
verdict: bob rolled back (lease expired)
