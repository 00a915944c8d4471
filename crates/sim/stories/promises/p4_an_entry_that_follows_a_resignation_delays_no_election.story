# The leader's last entry reaches its followers just after its resignation.
ann: lock seat/A1
hold entries to seat2
hold entries to seat3
ann: lock seat/A2 &
advance 2ms
deafen seat1 &
await seat1 stopped leading
advance 1ms
deliver &
watch seat for 1s gaps under 200ms
---
ann: holds seat/A1=free
ann: holds seat/A2=free
seat: leaderless for under 200ms
