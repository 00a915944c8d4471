# spare1 takes seat2's place, but the meta group hears nothing of it, takes spare1 for dead and calls the move off.
dead after 2s
add spare
drain seat2
await seat1 learners [13]
cut spare1 from meta &
cut seat from meta &
watch seat for 5s voters
heal seat
watch seat for 1s voters
---
seat: never fewer than 3 voters [2 times]
