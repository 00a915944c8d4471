# No stall is long and no call waits for long, so only its steal time shows what it loses.
own machines
steal 50% of seat1
steal 25% of seat2
120 times: ann: put seat/A1 ann; ann: commit; advance 100ms
leaders seat
---
ann: committed [120 times]
seat: led by seat1, then seat3
