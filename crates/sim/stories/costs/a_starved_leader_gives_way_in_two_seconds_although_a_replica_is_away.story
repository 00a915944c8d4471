power off seat2
power off meta2
advance 3s
steal 60% of seat1
slow processor of meta1
advance 2s
leaders seat
leaders meta
---
seat: led by seat1, then seat3
meta: led by meta1, then meta3
