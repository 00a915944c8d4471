regions 12ms 70ms 70ms led:z0,z1
advance 3s
ann: lock seat/A1
ann: put seat/A1 ann
bob: lock seat/A2
cut z0 from z1 z2 bob
cut ann from z1 z2
ann: commit
bob: lock seat/A1
advance 7s
bob: put seat/A1 bob
bob: commit
advance 1s
---
ann: holds seat/A1=free
bob: holds seat/A2=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
bob: committed

heal z0
heal ann
advance 5s
rows seat
---
ann: rolled back (lease expired)
seat: seat/A1=bob
