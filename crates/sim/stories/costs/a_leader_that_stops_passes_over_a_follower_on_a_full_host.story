# The map lists seat2 before seat3.
steal 50% of seat2
advance 12s
stop seat1
advance 1s
leaders seat
---
seat: led by seat1, then seat3
