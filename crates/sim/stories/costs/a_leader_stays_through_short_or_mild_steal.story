# A spell of one second is over before a change of leader would pay.
own machines
6 times: steal 70% of seat1; advance 1s; heal seat1; advance 1s
steal 25% of seat1
advance 15s
leaders seat
---
seat: led by seat1
