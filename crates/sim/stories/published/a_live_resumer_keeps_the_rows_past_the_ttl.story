ann: lock order/7
ann: detach 1s seat/A1=ann
bob: resume ann
advance 5s
cat: find seat/A1
rows seat
---
ann: holds order/7=free
ann: detached
bob: resumed
cat: finds ann, 0 s left
seat: seat/A1=ann

bob: give back
advance 200ms
rows seat
---
verdict: ann rolled back (lease expired)
bob: gave it back
seat: nothing
