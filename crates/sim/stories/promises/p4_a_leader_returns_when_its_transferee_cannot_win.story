# With four voters a successor needs three. seat2 reaches only the leader, which is moving away.
add spare
cut seat2 from seat3 spare1
drain seat1
watch seat for 2s gaps under 200ms
---
seat: leaderless for under 200ms
