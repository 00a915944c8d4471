# Each has led in peace for a while, so it is not the load that fills the links.
own machines
8 times: slow link of seat.leader; advance 1200ms; heal seat.leader; advance 7s
leaders seat
---
seat: led by seat1, then seat2, then seat3, then seat1, then seat2, then seat3, then seat1, then seat2, then seat3
