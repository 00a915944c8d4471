# Two replicas reboot, and the third keeps the time. Then all three do.
ann: lock seat/A1 account/ann
ann: detach 10m
power off seat1 seat2
restart seat1 seat2
advance 3s
bob: extend ann 1s
power off seat
restart seat
advance 3s
bob: resume ann
cat: lock account/ann
---
