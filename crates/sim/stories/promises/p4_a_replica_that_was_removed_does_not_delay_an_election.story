# seat2 has the entry that removes it, and is sent nothing after that. So it is the first to miss the leader.
add spare
drain seat2
await seat3 voters are [1, 3, 13]
pause seat1 &
advance 450ms
leaders seat
---
seat: led by seat1, then seat3
