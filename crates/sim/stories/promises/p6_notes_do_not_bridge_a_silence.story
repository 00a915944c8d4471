# Ann's heartbeats are noted before and after her pause, and she may vouch only for an unbroken run of them.
ann: lock seat/A1
advance 2s
kill seat1
kill seat2
advance 20s
pause ann
advance 7s
resume ann
advance 20s
restart seat1
restart seat2
advance 3s
ann: commit
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
ann: rolled back (lease expired)
