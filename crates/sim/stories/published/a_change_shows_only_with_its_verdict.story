# The seats' shard follows in one commit. A change that is given back never shows.
map: follow
ann: lock order/7
ann: lock seat/A1=free
ann: detach 10m seat/A1=ann order/42=A1
hold bob's detach to order
bob: resume ann
bob: unlock seat/A1
bob: detach 10m seat/B1=bob order/42=B1
advance 300ms
cat: find seat/B1
cat: find order/42
bob: cancel
lose
advance 1s
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
map: is fed order/42=A1
map: is fed seat/A1=ann
bob: resumed
bob: unlocked
cat: finds no hold
cat: finds A1, 599 s left

dee: resume ann
dee: unlock seat/A1
dee: detach 10m seat/C1=dee order/42=C1
advance 300ms
cat: find seat/A1
cat: find seat/C1
eve: resume ann
---
dee: resumed
dee: unlocked
dee: detached
map: is fed order/42=C1
map: is fed seat/A1=free seat/C1=dee
cat: finds no hold
cat: finds dee, 600 s left
eve: fails (replaced)

op: abort ann
advance 200ms
---
map: is fed seat/C1=free
map: is fed order/42=free
op: learns that it rolled back (aborted)
