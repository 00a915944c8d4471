ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 1m
dee: lock seat/B1
dee: detach 1m
cat: put account/show cancelled
cat: commit
pause meta
bob: resume ann
advance 1s
bob: commit
advance 3s
---
ann: holds seat/A1=free
ann: detached
dee: holds seat/B1=free
dee: detached
cat: committed
bob: resumed
bob: committed

# A resumer that wants to read waits for its snapshot.
bob: resume dee
bob: get account/show
advance 1s
---
bob: resumed

resume meta
advance 3s
---
bob: reads account/show=cancelled
