# Ann sleeps past her lease while the whole shard is down. She wakes as soon as it is back.
ann: lock seat/A1
pause ann
kill seat
advance 13s
restart seat
resume ann
ann: put seat/A1 ann
ann: commit
advance 2s
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
ann: rolled back (lease expired)
