slow network of seat1
20 times: ann: put seat/A1 ann; ann: commit; advance 100ms
leaders seat
---
ann: committed [20 times]
seat: led by seat1, then seat2

# The load is uneven now. But seat1 may look well only because it is idle.
heal seat1
advance 20s
leaders seat
---
seat: led by seat1, then seat2
