# Packed rows replace and delete others. An earlier snapshot keeps the old ones, and its write conflicts.
index: follow
ann: load seat/A1=old seat/A2=old
bob: get seat/A1
restore: load seat/A1=new seat/A2 seat/A3=new
bob: scan seat
bob: put seat/A3 bob
bob: commit
cat: scan seat
advance 1s
---
ann: committed
index: is fed seat/A1=old seat/A2=old
bob: reads seat/A1=old
index: is fed seat/A1=new seat/A2=free seat/A3=new
restore: committed
bob: reads seat/A1=old seat/A2=old
bob: fails (conflict)
cat: reads seat/A1=new seat/A3=new
