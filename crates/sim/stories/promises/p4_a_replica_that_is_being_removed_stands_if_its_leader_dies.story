# The entry that removes seat2 reaches only seat2 before the leader dies, so no other log can win.
add spare
drain seat2
await seat1 voters are [1, 2, 3, 13]
mute seat1 from seat3 spare1 &
advance 120ms
kill seat1 &
watch seat for 2s gaps under 250ms
---
seat: leaderless for under 250ms
