own machines
kill seat1
advance 1s
restart seat1
advance 10s
leaders seat
---
seat: led by seat1, then seat2
