ann: lock seat/A1
ann: lock account/ann
ann: detach 1s
bob: resume ann
advance 10s
locks
bob: give back
advance 100ms
locks
---
ann: holds seat/A1=free
ann: holds account/ann=free
ann: detached
bob: resumed
seat/A1: held by ann
account/ann: held by ann
verdict: ann rolled back (lease expired)
bob: gave it back
no locks
