# Ann's wait has ended by the time that her prewrite is refused. She did ask to wait.
bob: lock seat/A1
ann: lock order/7
ann: put seat/A1 ann
hold ann's prewrite to seat
ann: commit wait:40ms
deliver
advance 1s
---
bob: holds seat/A1=free
ann: holds order/7=free
ann: fails (lock timeout)
