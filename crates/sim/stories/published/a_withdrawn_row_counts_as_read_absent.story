# Bob never saw the published row. So once its deletion has been collected, nothing has changed for Cat's unseen write.
history 1s
ann: lock seat/A1=free order/7
ann: detach 5m seat/A1=held
bob: resume ann
bob: unlock seat/A1
bob: detach 5m
advance 1m
cat: resume bob
cat: put seat/A1 sold
cat: commit
---
ann: holds seat/A1=free order/7=free
ann: detached
bob: resumed
bob: unlocked
bob: detached
cat: resumed
cat: committed
