power off seat3
slow processor of seat1
advance 3s
heal seat1
advance 10s
overload seat2
advance 2500ms
leaders seat
---
seat: led by seat1, then seat2, then seat1
