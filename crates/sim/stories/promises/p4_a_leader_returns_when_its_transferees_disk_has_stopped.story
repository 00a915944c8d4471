# The map prefers seat1. It has had nothing to write since its disk stopped, so it still looks fit to take over.
kill seat1
restart seat1
advance 1450ms
stall seat1
watch seat for 2s gaps under 250ms
leaders seat
---
seat: leaderless for under 250ms
seat: led by seat1, then seat2, then seat2
