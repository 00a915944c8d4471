# Each replica loses another row, and the leader two of them.
ann: put seat/A1 ann
ann: put seat/A2 ann
ann: put seat/A3 ann
ann: commit
advance 100ms
damage seat/A1 on seat1
damage seat/A2 on seat1
damage seat/A2 on seat2
damage seat/A1 on seat3
damage seat/A3 on seat3
bob: lock seat/A1 seat/A2
bob: scan seat
leaders seat
---
ann: committed
bob: holds seat/A1=ann seat/A2=ann
bob: reads seat/A1=ann seat/A2=ann seat/A3=ann
seat: led by seat1
