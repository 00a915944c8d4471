regions 2ms 70ms 70ms led:z0,z1
slow leaders of seat1
await seat1 stopped leading
advance 6s
lead from z0 z1
await seat1 leading
await seat1 stopped leading
advance 30s
leaders seat
---
seat: led by seat1, then seat2, then seat1, then seat2
