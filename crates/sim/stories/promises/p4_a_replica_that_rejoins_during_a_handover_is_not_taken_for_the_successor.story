# The leader is waiting for seat1 to catch up and take over, when seat3 rejoins in a later term.
kill seat1
restart seat1
advance 1s
hold entries to seat1
ann: lock seat/A1
advance 370ms
power off seat3 &
restart seat3 &
watch seat for 2s gaps under 200ms
---
ann: holds seat/A1=free
seat: leaderless for under 200ms
