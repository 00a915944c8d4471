# Bob was to add a seat, and knew his next handle. It is good for nothing, before the sale and after it.
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 30s
bob: resume ann
bob: lock seat/A2
bob: give back
dan: guess ann
cat: resume ann
cat: commit
dan: guess ann
eve: resume ann
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: holds seat/A2=free
bob: gave it back
dan: fails (replaced)
cat: resumed
cat: committed
dan: fails (replaced)
eve: fails (committed)
