# Hosts take turns at being busy, so soon every node has been slow once.
own machines
steal 60% of seat1
advance 12s
heal seat1
steal 60% of seat2
steal 60% of seat3
advance 12s
leaders seat
---
seat: led by seat1, then seat2, then seat1
