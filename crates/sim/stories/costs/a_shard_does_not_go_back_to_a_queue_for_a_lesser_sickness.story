# Seat1 looks well now that it is idle, but calls waited there for far longer than they do at seat2.
own machines
power off seat3
advance 3s
overload seat1
advance 3s
resume seat1
steal 50% of seat2
advance 10s
leaders seat
---
seat: led by seat1, then seat2
