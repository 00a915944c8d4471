slow network of seat1
20 times: ann: put seat/A1 ann; ann: commit; advance 100ms
leaders seat
---
ann: committed [20 times]
seat: led by seat1, then seat2

# The map prefers seat1, and it keeps up well enough, but it is still slow.
100 times: ann: put seat/A1 ann; ann: commit; advance 100ms
leaders seat
---
ann: committed [100 times]
seat: led by seat1, then seat2

heal seat1
20 times: ann: put seat/A1 ann; ann: commit; advance 100ms
leaders seat
---
ann: committed [20 times]
seat: led by seat1, then seat2, then seat1

