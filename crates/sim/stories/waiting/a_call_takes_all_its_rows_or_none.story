# Bob can get three of his four rows. When he gives up he has none.
ann: lock seat/A2
bob: lock seat/A1 seat/A2 account/bob order/7 wait:1s
advance 1s
locks
---
ann: holds seat/A2=free
bob: fails (lock timeout)
seat/A2: held by ann
