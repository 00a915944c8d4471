ann: lock seat/A1 box/B1
ann: put box/B1 ann
ann: detach 1m
split box
cat: lock box/B1
advance 20s
bob: resume ann
bob: commit
---
ann: holds seat/A1=free box/B1=free
ann: detached
bob: resumed
bob: committed
cat: holds box/B1=ann
