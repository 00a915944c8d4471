# The seats' new leader cannot reach the meta group, even through other nodes.
ann: lock order/7
ann: detach 3s seat/A1=ann
bob: lock order/8
bob: lock seat/A1=free
cut seat from meta order account
kill seat1
advance 4500ms
---
ann: holds order/7=free
ann: detached
bob: holds order/8=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
