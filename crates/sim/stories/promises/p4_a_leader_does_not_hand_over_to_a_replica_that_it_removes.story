# The map prefers seat1, which is back for long enough to get the lead just as its removal is under way.
add spare
kill seat1
restart seat1
drain seat1
await seat2 voters are [1, 2, 3, 13]
advance 20ms
hold entries to seat3 &
hold entries to spare1 &
advance 2s
deliver
advance 1s
leaders seat
---
seat: led by seat1, then seat2
