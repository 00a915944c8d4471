# The time counts from the commit.
short logs
ann: lock order/7
ann: put seat/key paid ttl:30s
ann: put box/key paid ttl:30s
ann: detach 2m
advance 40s
bob: resume ann
bob: commit
split box
advance 5s
kill box.leader
advance 20s
cat: scan
---
ann: holds order/7=free
ann: detached
bob: resumed
bob: committed
cat: reads box/key=paid seat/key=paid

advance 10s
dan: scan
---
dan: reads nothing
