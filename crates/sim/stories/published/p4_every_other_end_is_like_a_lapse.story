# An abort, a rollback, `settle` and `max_hold`.
map: follow
ann: lock order/1
ann: detach 1m seat/A1=ann
bob: lock order/2
bob: detach 1m seat/B1=bob
cat: lock order/3
cat: token
cat: detach 1m seat/C1=cat
dee: begin hold:4s
dee: lock order/4
dee: detach 1m seat/D1=dee
advance 1s
---
ann: holds order/1=free
ann: detached
map: is fed seat/A1=ann
bob: holds order/2=free
bob: detached
map: is fed seat/B1=bob
cat: holds order/3=free
cat: detached
map: is fed seat/C1=cat
dee: holds order/4=free
dee: detached
map: is fed seat/D1=dee

op: abort ann
advance 100ms
eve: resume bob
eve: rollback
advance 100ms
op: settle cat
advance 3s
---
map: is fed seat/A1=free
op: learns that it rolled back (aborted)
eve: resumed
eve: rolled back
map: is fed seat/B1=free
map: is fed seat/C1=free
op: learns that it rolled back (on request)
verdict: dee rolled back (held too long)
map: is fed seat/D1=free
