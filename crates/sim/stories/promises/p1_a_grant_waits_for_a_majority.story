# A free seat is an absent row, and it locks too. Ann hears of it only once two disks have the lock.
ann: get seat/A2
stall seat2
stall seat3
ann: lock seat/A1
advance 100ms
---
ann: reads seat/A2=free

resume seat2
---
ann: holds seat/A1=free
