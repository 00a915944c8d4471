# Bob expects the seat to be absent, and waits although it shows as held.
map: follow
ann: lock order/7
ann: lock seat/A1=free
bob: lock seat/A1=free
ann: detach 3s seat/A1=ann seat/A2=ann
cat: lock seat/A2=free wait:0s
cat: lock seat/A2=ann
cat: take 1 of seat/A1=free seat/A2=free seat/A3=free
advance 2s
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
map: is fed seat/A1=ann seat/A2=ann
cat: seat/A2 is locked
cat: seat/A2 is not as expected
cat: holds seat/A3=free

advance 1200ms
bob: detach 1m seat/A1=bob
advance 100ms
---
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
map: is fed seat/A1=free seat/A2=free
bob: detached
map: is fed seat/A1=bob

op: abort bob
advance 200ms
---
map: is fed seat/A1=free
op: learns that it rolled back (aborted)
