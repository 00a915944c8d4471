# A leader sleeps through Ann's whole lease, while she renews it with its successor.
ann: lock seat/A1
bob: lock seat/A1
pause seat1
advance 8s
resume seat1
advance 2s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 1 waiting: bob
