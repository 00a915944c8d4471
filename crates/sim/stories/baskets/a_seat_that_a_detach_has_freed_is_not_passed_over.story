# Bob's detach has freed a seat, and its shard has not heard.
ann: lock order/7
ann: lock seat/A1 seat/A2 seat/A3 seat/A4
ann: detach 5m
bob: resume ann
bob: unlock seat/A2
hold bob's resolve to seat
bob: detach 5m &
advance 20ms
cat: take 1 of seat/A1 seat/A2
deliver
---
ann: holds order/7=free
ann: holds seat/A1=free seat/A2=free seat/A3=free seat/A4=free
ann: detached
bob: resumed
bob: unlocked
bob: detached
cat: holds seat/A2=free

bob: resume bob
bob: unlock seat/A3
hold bob's resolve to seat
bob: detach 5m &
advance 20ms
dan: first of seat/A1 or seat/A3
deliver
---
bob: resumed
bob: unlocked
bob: detached
dan: holds group 1: seat/A3=free

bob: resume bob
bob: unlock seat/A4
hold bob's resolve to seat
bob: detach 5m &
advance 20ms
eve: lock seat/A4 wait:0s
deliver
ops: abort ann
---
bob: resumed
bob: unlocked
bob: detached
eve: holds seat/A4=free
ops: learns that it rolled back (aborted)
