# The map lists seat2 before seat3, and meta2 before meta3.
steal 60% of seat2
slow processor of meta2
advance 2s
power off seat1
power off meta1
advance 3s
leaders seat
leaders meta
---
seat: led by seat1, then seat3
meta: led by meta1, then meta3
