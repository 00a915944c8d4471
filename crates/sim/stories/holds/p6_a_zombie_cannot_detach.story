ann: lock seat/A1
pause ann
advance 13s
resume ann
ann: detach 30s
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
ann: rolled back (lease expired)
