ann: lock order/7
ann: detach 2s seat/A1=ann
bob: lock seat/A1=free
pause meta
advance 1900ms
---
ann: holds order/7=free
ann: detached
verdict: ann rolled back (lease expired)

advance 400ms
---
bob: holds seat/A1=free
