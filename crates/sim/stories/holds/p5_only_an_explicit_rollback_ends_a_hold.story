# Bob drops it, Cat gives it back, and Dee's own write conflicts. Eve rolls it back.
ann: lock seat/A1
ann: lock account/ann
ann: detach 5m
bob: resume ann
bob: begin
cat: resume ann
cat: give back
dee: resume ann
dee: put seat/B1 dee
fay: put seat/B1 fay
fay: commit
dee: commit
eve: resume ann
locks
---
ann: holds seat/A1=free
ann: holds account/ann=free
ann: detached
bob: resumed
cat: resumed
cat: gave it back
dee: resumed
fay: committed
dee: fails (conflict)
eve: resumed
seat/A1: held by ann
account/ann: held by ann

eve: rollback
locks
fay: resume ann
---
eve: rolled back
no locks
fay: rolled back (on request)
