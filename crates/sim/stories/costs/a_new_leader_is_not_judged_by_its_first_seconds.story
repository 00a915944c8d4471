# It is slow while it works off the backlog that it has inherited.
own machines
power off seat1
slow leaders of seat2
advance 3s
heal seat2
advance 10s
leaders seat
---
seat: led by seat1, then seat2
