# The only clock that is left takes 450 ms to be heard, so none of its readings is prompt. They still show how late it can be.
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 300s
15 times: slow network of seat3
advance 1s
power off seat1
power off seat2
advance 1s
restart seat1
restart seat2
advance 5s
heal seat3
advance 2s
bob: resume ann
bob: commit
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: committed
