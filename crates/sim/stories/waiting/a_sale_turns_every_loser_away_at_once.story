# A thousand buyers want the seat if it is free. Its sale tells them all.
ann: lock seat/A1=free
1000 fans: lock seat/A1=free &
advance 200ms
ann: put seat/A1 ann
ann: commit
---
ann: holds seat/A1=free
ann: committed
fans: seat/A1 is not as expected [1000 times]
