# Ann's connection lives on, and the leader stays. It says that it has Bob's call, and lacks hers.
cat: lock seat/A2
bob: lock seat/A2
hold ann's lock to seat
ann: lock seat/A1 &
advance 20ms
lose
advance 100ms
---
cat: holds seat/A2=free
ann: holds seat/A1=free
