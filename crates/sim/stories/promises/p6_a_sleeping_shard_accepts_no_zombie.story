# The whole shard is paused with Ann. Her commit is the first thing that it sees when it wakes.
ann: lock seat/A1
ann: put seat/A1 ann
suspend ann
pause seat
advance 13s
resume ann &
ann: commit
resume seat
advance 2s
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
ann: rolled back (lease expired)
