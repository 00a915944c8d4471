regions 70ms 70ms 70ms led:z0,z1
advance 3s
slow disk of seat1
30 times: ann: put seat/A1 ann; ann: commit; advance 400ms
leaders seat
---
ann: committed [30 times]
seat: led by seat1
