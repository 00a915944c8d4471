# Seat1 rests, but it was as slow when it led nothing. So it is not just idle now that it looks well.
power off seat3
steal 60% of seat1
advance 6s
heal seat1
advance 2s
steal 60% of seat2
advance 2s
leaders seat
---
seat: led by seat1, then seat2, then seat1
