# Its successor's machine now leads two shards, so the load is uneven all the while.
slow leaders of seat1
advance 290s
leaders seat
---
seat: led by seat1, then seat2

heal seat1
advance 20s
leaders seat
---
seat: led by seat1, then seat2, then seat1
