# The second loses as much as the leader, and the third not much less.
own machines
steal 55% of seat1
steal 55% of seat2
steal 40% of seat3
advance 15s
overload seat1
advance 15s
leaders seat
---
seat: led by seat1
