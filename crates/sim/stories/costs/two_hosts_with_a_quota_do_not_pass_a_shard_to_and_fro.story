# Each is the other's last follower, and looks well while it is idle.
own machines
power off seat3
cap 50% of seat1
cap 50% of seat2
advance 30s
leaders seat
---
seat: led by seat1, then seat2
