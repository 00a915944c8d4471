history 2s
fay: follow
ann: put seat/A1 ann
ann: commit
advance 100ms
pause fay
bob: put seat/A2 bob
bob: commit
advance 20s
---
ann: committed
fay: is fed seat/A1=ann
bob: committed

resume fay
advance 1s
---
fay: fails (too old)
