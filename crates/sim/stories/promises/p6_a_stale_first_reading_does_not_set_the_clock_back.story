# seat3 boots, and is paused before it has a reading of the lease clock. Beats pile up in its socket.
ann: lock seat/A1
pause ann
power off seat3
restart seat3 &
advance 200us
pause seat3
advance 1s
power off seat1
power off seat2
advance 12s
---
ann: holds seat/A1=free

# Those readings are all that is left of the clock, and are 12 s old. By them Ann's lease would still run.
resume seat3
restart seat1
restart seat2
advance 1s
resume ann
ann: put seat/A1 ann
ann: commit
advance 1s
---
verdict: ann rolled back (lease expired)
ann: rolled back (lease expired)
