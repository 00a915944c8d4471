map: follow
ann: lock order/7
ann: detach 2s seat/A1=ann
advance 100ms
---
ann: holds order/7=free
ann: detached
map: is fed seat/A1=ann

cat: find seat/A1
cat: extend cat 1m
bob: resume ann
bob: unlock seat/A1
bob: give back
advance 10s
cat: find seat/A1
---
cat: finds ann, 2 s left
cat: extended, 60 s left
bob: resumed
bob: unlocked
bob: gave it back
cat: finds ann, 50 s left

op: abort ann
advance 200ms
---
map: is fed seat/A1=free
op: learns that it rolled back (aborted)
