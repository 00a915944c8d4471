# Neither has heard seat3 since it started, but that is under a second ago.
pause meta
cut seat3
kill seat1 &
kill seat2 &
restart seat1 &
restart seat2 &
advance 800ms
kill seat1
heal seat3
advance 1s
watch seat for 4s gaps under 200ms
---
seat: leaderless for under 200ms
