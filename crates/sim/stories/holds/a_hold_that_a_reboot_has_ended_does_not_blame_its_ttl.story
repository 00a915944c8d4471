# Two replicas reboot, and the third keeps the time. Then all three do.
ann: lock seat/A1 account/ann
ann: detach 10m
power off seat1
power off seat2
restart seat1
restart seat2
advance 3s
bob: extend ann 1s
power off seat
restart seat
advance 3s
bob: resume ann
cat: lock account/ann
advance 2s
---
ann: holds seat/A1=free account/ann=free
ann: detached
bob: extended, 597 s left
verdict: ann rolled back (every replica rebooted)
bob: rolled back (every replica rebooted)
cat: holds account/ann=free
