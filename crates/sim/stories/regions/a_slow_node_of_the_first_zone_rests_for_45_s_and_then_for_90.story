regions 2ms 70ms 70ms led:z0,z1
slow leaders of seat1
await seat1 stopped leading
advance 43s
leaders seat
---
seat: led by seat1, then seat2

await seat1 leading
await seat1 stopped leading
heal seat1
advance 88s
leaders seat
---
seat: led by seat1, then seat2, then seat1, then seat2

advance 5s
leaders seat
---
seat: led by seat1, then seat2, then seat1, then seat2, then seat1
