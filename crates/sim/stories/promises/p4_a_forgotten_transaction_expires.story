# Ann's coordinator lives on and renews another transaction, but no longer lists this one.
1 ann: lock seat/A1
ann: forget
1 ann: lock seat/A2
advance 7s
locks
---
ann: holds seat/A1=free
ann: holds seat/A2=free
verdict: ann rolled back (lease expired)
seat/A2: held by ann
