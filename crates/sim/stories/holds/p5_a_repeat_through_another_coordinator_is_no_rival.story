# It takes the place of its earlier attempt. A late one does not take it back.
ann: lock seat/A1
ann: detach 5m
bob: resume ann attempt:2
cat: resume ann attempt:3
dee: resume ann attempt:1
eve: resume ann
bob: commit
cat: commit
---
ann: holds seat/A1=free
ann: detached
bob: resumed
cat: resumed
dee: fails (already resumed)
eve: fails (already resumed)
bob: is told to resume again
cat: committed
