# Ann's commit waits for longer than any election takes. Bob's comes later, and waits only a fifth of a second.
ann: lock seat/A1
ann: put seat/A1 ann
bob: lock seat/A2
bob: put seat/A2 bob
advance 1s
kill meta
ann: commit
advance 1700ms
---
ann: holds seat/A1=free
bob: holds seat/A2=free

advance 300ms
bob: commit
---
ann: committed

advance 200ms
---
bob: committed
