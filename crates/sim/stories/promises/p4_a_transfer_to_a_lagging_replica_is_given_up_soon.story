# The map prefers seat1, which has kept up. Entries stop reaching it just before it is to take over.
kill seat1
restart seat1
ann: lock seat/A1
advance 1380ms
hold entries to seat1 &
ann: lock seat/A2 &
watch seat for 2s gaps under 250ms
leaders seat
---
ann: holds seat/A1=free
ann: holds seat/A2=free
seat: leaderless for under 250ms
seat: led by seat1, then seat2, then seat3
