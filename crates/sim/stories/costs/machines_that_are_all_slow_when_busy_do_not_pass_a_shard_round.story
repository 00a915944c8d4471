slow leaders of seat
advance 60s
leaders seat
---
seat: led by seat1, then seat2, then seat3
