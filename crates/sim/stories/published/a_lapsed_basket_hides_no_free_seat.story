# Each buyer has seen her seat free, and it is free again.
bob: get seat/A1
cat: get seat/A2
dee: get seat/A3
eve: scan seat
ann: lock seat/A1 seat/A2 seat/A3 seat/A4
ann: detach 1s seat/A1=held seat/A2=held seat/A3=held seat/A4=held
advance 3s
bob: lock seat/A1=free
cat: first of seat/A2=free or seat/B2=free
dee: take 1 of seat/A3=free seat/B3=free
eve: lock seat/A4
eve: put seat/A4 eve
eve: commit
---
bob: reads seat/A1=free
cat: reads seat/A2=free
dee: reads seat/A3=free
eve: reads nothing
ann: holds seat/A1=free seat/A2=free seat/A3=free seat/A4=free
ann: detached
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
cat: holds group 0: seat/A2=free
dee: holds seat/A3=free
eve: holds seat/A4=free
eve: committed
