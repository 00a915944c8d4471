own machines
overload seat1
advance 4s
resume seat1
4 times: advance 8s; overload seat2; advance 5s; resume seat2
leaders seat
---
seat: led by seat1, then seat2
