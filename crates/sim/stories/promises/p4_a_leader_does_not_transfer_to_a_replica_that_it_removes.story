# The map prefers seat1, which is back for long enough to get the lead just as its removal is under way.
add spare
kill seat1
restart seat1
drain seat1
await seat2 voters are [1, 2, 3, 13]
advance 20ms
hold entries to seat3 &
hold entries to spare1 &
watch seat for 2s gaps under 50ms
deliver
advance 1s
leaders seat
---
seat: leaderless for under 50ms
seat: led by seat1, then seat2, then spare1
