slow processor of seat1
advance 3s
heal seat1
advance 10s
overload seat2
advance 1s
leaders seat
---
seat: led by seat1, then seat2, then seat1
