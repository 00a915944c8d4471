# One of two seats must stay free. Each buyer locks both, so Bob sees Ann's purchase before he decides.
ann: lock seat/A1 seat/A2
bob: lock seat/A1 seat/A2
ann: put seat/A1 ann
ann: commit
---
ann: holds seat/A1=free seat/A2=free
ann: committed
bob: holds seat/A1=ann seat/A2=free
