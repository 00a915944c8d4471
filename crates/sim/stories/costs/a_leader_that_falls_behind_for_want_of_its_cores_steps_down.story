# It loses half its time in short slices, as to a host that is full. That is no matter while it keeps up.
slow cores of seat1
advance 10s
leaders seat
---
seat: led by seat1

overload seat1
advance 3s
leaders seat
---
seat: led by seat1, then seat2
