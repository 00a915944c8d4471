# Ann's hold has lost its seat. It has been resumed and given back, and Dan has it now.
kill seat3
ann: lock order/7
ann: lock seat.A1
ann: put seat.A1 ann
ann: detach 5m
cat: resume ann
cat: give back
dan: resume ann
wipe seat1
wipe seat2
restart seat1
restart seat2
restart seat3
advance 2s
accept risk at seat1
advance 3s
dan: commit
cat: resume ann
locks
---
ann: holds order/7=free
ann: holds seat.A1=free
ann: detached
cat: resumed
cat: gave it back
dan: resumed
dan: rolled back (aborted)
cat: rolled back (aborted)
no locks
