# The narrow link looks well once it is idle. Leading behind it again would cost a second failover.
own machines
slow sending of seat1
ann: put seat/0 a page &
ann: put seat/1 a page &
ann: put seat/2 a page &
ann: put seat/3 a page &
ann: put seat/4 a page &
ann: put seat/5 a page &
ann: put seat/6 a page &
ann: put seat/7 a page &
ann: put seat/8 a page &
ann: put seat/9 a page &
ann: put seat/10 a page &
ann: put seat/11 a page &
ann: commit
advance 5s
leaders seat
slow processor of seat2
slow processor of seat3
advance 20s
leaders seat
---
ann: committed
seat: led by seat1, then seat2 [2 times]

heal seat3
advance 5s
leaders seat
---
seat: led by seat1, then seat2, then seat3
