# Her request would count from a reading that is seconds old. It is refused as stale, and sent again with a fresh one.
ann: lock seat/A1
hold ann's detach to seat
ann: detach 4s
advance 3s
deliver
advance 3s
bob: resume ann
bob: commit
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: committed
