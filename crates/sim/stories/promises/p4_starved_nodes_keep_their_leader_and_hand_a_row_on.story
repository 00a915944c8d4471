# Each node stands still for longer than an election timeout, again and again. Ann's lease ends meanwhile, and Cat's does not.
ann: lock seat/A1
cat: lock seat/A2
bob: lock seat/A1
starve seat
advance 10s
pause ann
advance 25s
---
ann: holds seat/A1=free
cat: holds seat/A2=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free

advance 15s
cat: commit
advance 5s
leaders seat
---
cat: committed
seat: led by seat1
