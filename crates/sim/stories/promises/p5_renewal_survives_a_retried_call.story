# Bob's first call times out, and his second is cancelled. He gets the third, and idles.
ann: lock seat/A1
bob: lock seat/A1 wait:1s
advance 2s
bob: lock seat/A1
bob: cancel
bob: lock seat/A1
ann: rollback
advance 15s
bob: put seat/A1 bob
bob: commit
---
ann: holds seat/A1=free
bob: fails (lock timeout)
ann: rolled back
bob: holds seat/A1=free
bob: committed
