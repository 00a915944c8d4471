# Each host enforces a quota that only a leader exceeds, so every follower looks well.
own machines
cap 50% of seat
advance 70s
leaders seat
---
seat: led by seat1, then seat2, then seat3
