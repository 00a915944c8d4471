# seat2 has the entry that removes it, and never hears that it is committed. So it is the first to miss the leader.
add spare
drain seat2
await seat1 voters are [1, 3, 13]
mute seat1 from seat2 &
advance 30ms
power off seat1 &
watch seat for 1s gaps under 450ms
---
seat: leaderless for under 450ms
