# No leader lasts as long as the grace that follows an outage. Ann is dead, and Cat's heartbeats lie with seat3.
ann: lock seat/A1
cat: lock seat/A2
bob: lock seat/A1
advance 2s
pause ann
cut cat from seat1 seat2
pause seat1
pause seat2
advance 15s
resume seat1
resume seat2
advance 700ms
4 times: pause seat.leader; advance 600ms; resume seat.leader; advance 200ms
locks
---
ann: holds seat/A1=free
cat: holds seat/A2=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
seat/A1: held by bob
seat/A2: held by cat
