# Only seat2 has the entry that removes it. As the leader it would commit that, and have to step down.
add spare
drain seat2
await seat1 voters are [1, 2, 3, 13]
advance 20ms
power off seat3 &
hold entries to spare1 &
advance 200ms
stop seat1 &
advance 40ms
deliver &
watch seat for 1s gaps under 30ms
leaders seat
---
seat: leaderless for under 30ms
seat: led by seat1, then spare1
