# spare1 takes seat2's place and dies, before the meta group has heard of that. The move is called off.
dead after 2s
add spare
drain seat2
await seat1 the voters are [1, 3, 13] and
cut seat from meta &
kill spare1 &
advance 4s
heal seat &
watch seat for 2s voters
---
seat: never fewer than 3 voters
