# seat2 has the entry that removes it, and does not know yet that it has committed. A reset then looks like the
# leader's death to everybody.
add spare
drain seat2
await seat1 voters are [1, 3, 13]
reset seat1
watch seat for 2s gaps under 100ms
leaders seat
---
seat: leaderless for under 100ms
seat: led by seat1
