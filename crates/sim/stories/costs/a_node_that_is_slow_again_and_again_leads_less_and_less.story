# It is slow for 3 s in every 8, twelve times over.
12 times: slow processor of seat1; advance 3s; heal seat1; advance 5s
leaders seat
---
seat: led by seat1, then seat2, then seat1, then seat2, then seat1, then seat2, then seat1, then seat2, then seat1

