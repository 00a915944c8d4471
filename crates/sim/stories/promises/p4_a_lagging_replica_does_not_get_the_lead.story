# The map prefers seat1, which answers beats and is only a few entries behind. But those do not arrive.
kill seat1
restart seat1
advance 1s
hold entries to seat1
ann: lock seat/A1
watch seat for 2s gaps under 20ms
---
ann: holds seat/A1=free
seat: leaderless for under 20ms
