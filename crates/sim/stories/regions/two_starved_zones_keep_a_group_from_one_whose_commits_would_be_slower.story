regions 12ms 70ms 70ms led:z0,z1
steal 83% of seat1
steal 83% of seat2
15 times: ann: put seat/A1 ann; ann: commit; advance 1s
leaders seat
---
ann: committed [15 times]
seat: led by seat1
