# The meta group hears nothing of the move, takes spare1 for dead and calls it off. But it is seat2 that has died.
dead after 2s
add spare
drain seat2
await seat1 learners [13]
cut spare1 from meta &
cut seat from meta &
advance 1s
kill seat2
advance 4s
heal seat &
watch seat for 1s voters
---
seat: never fewer than 3 voters
