# Ann hears nothing while only the leader's disk has her commit.
ann: lock seat/A1
ann: put seat/A1 ann
stall seat2
stall seat3
ann: commit
advance 100ms
---
ann: holds seat/A1=free

resume seat3
---
ann: committed

# All three machines lose power, and it is still there.
resume seat2
power off seat
restart seat
advance 2s
bob: get seat/A1
---
bob: reads seat/A1=ann
