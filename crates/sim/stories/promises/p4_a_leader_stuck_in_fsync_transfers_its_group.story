# The leader's disk stops just before Ann's lease ends, and Cat's write finds that out.
ann: lock seat/A1
power off ann &
bob: lock seat/A1 &
advance 4600ms
stall seat.leader &
cat: put seat/B1 cat &
cat: commit &
watch seat for 350ms gaps under 20ms
leaders seat
---
ann: holds seat/A1=free
cat: committed
seat: leaderless for under 20ms
seat: led by seat1, then seat2

# Its successor hands the seat on.
advance 500ms
---
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
