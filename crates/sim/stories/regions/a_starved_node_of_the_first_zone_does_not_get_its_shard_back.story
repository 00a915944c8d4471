regions 12ms 70ms 70ms led:z0,z1
kill seat1
advance 2s
steal 70% of seat1
restart seat1
advance 20s
leaders seat
---
seat: led by seat1, then seat2
