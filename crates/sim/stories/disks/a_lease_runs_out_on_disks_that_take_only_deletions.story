# Bob was in line before the disks filled, and gets the seat of Ann, who has gone silent.
ann: begin lease:2s
ann: lock seat/A1
bob: lock seat/A1
exhaust seat
pause ann
advance 3s
bob: put seat/A1 bob
bob: commit
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
bob: committed
