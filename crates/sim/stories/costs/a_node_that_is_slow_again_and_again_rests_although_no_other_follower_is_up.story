# The leader has no better transferee to choose, and still keeps the group.
kill seat3
6 times: slow processor of seat1; advance 3s; heal seat1; advance 5s
leaders seat
---
seat: led by seat1, then seat2
