# Most spells of steal are over before a change of leader would pay.
own machines
steal 70% of seat1
advance 6s
heal seat1
advance 6s
steal 70% of seat1
advance 6s
heal seat1
steal 25% of seat1
advance 15s
leaders seat
---
seat: led by seat1
