old builds
upgrade seat
advance 6s
steal 60% of seat.leader
advance 2s
leaders seat
---
seat: led by seat1, then seat2, then seat1, then seat2
