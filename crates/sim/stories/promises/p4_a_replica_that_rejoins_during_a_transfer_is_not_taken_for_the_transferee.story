# The leader is waiting for seat1 to catch up and take over, when seat3 rejoins.
kill seat1
restart seat1
ann: lock seat/A1
advance 1380ms
hold entries to seat1 &
ann: lock seat/A2 &
advance 40ms
power off seat3 &
restart seat3 &
watch seat for 2s gaps under 200ms
---
ann: holds seat/A1=free
ann: holds seat/A2=free
seat: leaderless for under 200ms
