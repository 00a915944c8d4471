# seat1 cannot sync its vote for its transferee, which would wait 0.4 s for that.
cut seat3
advance 2s
stall seat1 &
stop seat1
heal seat3 &
advance 200ms
leaders seat
---
seat: led by seat1, then seat2
