# Its virtual machine loses 40 ms four times a second.
slow host of seat1
100 times: ann: put seat/A1 ann; ann: commit; advance 100ms
leaders seat
---
ann: committed [100 times]
seat: led by seat1
