4 times: pause seat1; advance 1s; resume seat1; advance 7s
leaders seat
---
seat: led by seat1, then seat2, then seat1, then seat2
