# As a follower, seat2 had not heard seat3 for long. That is silent for under a second, so it counts at once.
advance 2s
pause meta
cut seat3
kill seat1
restart seat1
advance 600ms
kill seat1
heal seat3
advance 1s
watch seat for 4s gaps under 200ms
---
seat: leaderless for under 200ms
