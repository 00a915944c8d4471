old builds
upgrade seat
advance 3s
30 times: ann: put seat/A1 ann; ann: commit; advance 100ms
steal 60% of seat.leader
20 times: ann: put seat/A1 ann; ann: commit; advance 90ms
leaders seat
---
ann: committed [50 times]
seat: led by seat1, then seat2, then seat1, then seat2
