# A thousand buyers want the seat if it is free. Its sale is one log entry, and tells them all.
ann: lock seat/A1=free
1000 fans: lock seat/A1=free &
advance 200ms
count entries at seat
ann: put seat/A1 ann
ann: commit &
advance 3200us
count entries at seat
---
ann: holds seat/A1=free
fans: seat/A1 is not as expected [1000 times]
ann: committed
seat: entries +1
