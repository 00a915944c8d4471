# seat2 has not heard seat3 for a second, though it has led for less.
power off seat3
advance 700ms
stop seat1
advance 600ms
power off seat2
restart seat2
advance 2s
status seat
---
seat1 is a member, seat2 is a member, seat3 is down
