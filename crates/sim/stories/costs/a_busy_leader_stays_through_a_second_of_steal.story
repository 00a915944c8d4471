# A spell of one second is over before a change of leader would pay.
own machines
6 times: steal 70% of seat1; ann: put seat/A1 ann; ann: commit; advance 100ms; ann: put seat/A1 ann; ann: commit; advance 100ms; ann: put seat/A1 ann; ann: commit; advance 100ms; ann: put seat/A1 ann; ann: commit; advance 300ms; heal seat1; advance 1s
leaders seat
---
ann: committed [24 times]
seat: led by seat1
