ann: lock seat/A1 seat/left
ann: unlock seat/left
ann: detach 4s
bob: resume ann
bob: add 1 to seat/left
bob: detach 4s
advance 2s
locks
---
ann: holds seat/A1=free seat/left=free
ann: unlocked
ann: detached
bob: resumed
bob: detached
seat/A1: held by ann
seat/left: prewritten by ann

advance 5s
locks
---
verdict: ann rolled back (lease expired)
no locks
