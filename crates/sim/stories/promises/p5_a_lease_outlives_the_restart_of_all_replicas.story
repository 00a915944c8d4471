# The lease clock runs on while no replica does.
ann: begin lease:1m
ann: lock seat/A1
kill seat
advance 10s
restart seat
advance 3s
ann: put seat/A1 ann
ann: commit
---
ann: holds seat/A1=free
ann: committed
