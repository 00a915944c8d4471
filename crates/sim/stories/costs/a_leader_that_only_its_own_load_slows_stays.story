# Whoever leads shares its cores with the packets and flushes of that load.
slow cores of seat
advance 20s
leaders seat
---
seat: led by seat1
