# The queue grows by degrees, so the leader's heartbeats keep coming while its entries take ever longer.
ann: begin lease:2s
ann: lock seat/A1
kill ann
cat: lock seat/A1
advance 1500ms
slow link of seat1
advance 1200ms
leaders seat
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
cat: holds seat/A1=free
seat: led by seat1, then seat2

# The load is uneven now. But such a link may look well only because it is idle.
heal seat1
advance 20s
leaders seat
---
seat: led by seat1, then seat2
