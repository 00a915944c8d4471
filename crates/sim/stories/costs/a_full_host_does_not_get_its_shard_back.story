# Its successor's machine now leads two shards, so the load is uneven all the while. No other replica could take it.
power off seat3
steal 50% of seat1
advance 12s
leaders seat
---
seat: led by seat1, then seat2

# Not when its successor refuses work, which would otherwise outweigh its penalty.
overload seat2
advance 15s
resume seat2
leaders seat
---
seat: led by seat1, then seat2

# Nor in a lull.
heal seat1
advance 30s
leaders seat
---
seat: led by seat1, then seat2

# Nor when its penalty has run out, until it is well.
steal 50% of seat1
advance 270s
leaders seat
---
seat: led by seat1, then seat2

heal seat1
advance 15s
leaders seat
---
seat: led by seat1, then seat2, then seat1
