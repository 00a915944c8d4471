regions 70ms 70ms 70ms led:z0,z1
advance 3s
congest seat1 to 10000000 behind 100ms
10 times: ann: put seat/A1 ann; ann: commit; advance 1s
leaders seat
---
ann: committed [10 times]
seat: led by seat1
