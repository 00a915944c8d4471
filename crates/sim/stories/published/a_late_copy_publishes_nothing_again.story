# Not after a change,
map: follow
ann: lock order/7
copy ann's requests to seat
ann: lock seat/A1=free seat/42=free
ann: detach 2s seat/A1=ann seat/42=A1
let through
bob: resume ann
bob: unlock seat/A1
bob: lock seat/A1
bob: detach 2s seat/42=none
deliver
advance 200ms
---
ann: holds order/7=free
ann: holds seat/A1=free seat/42=free
ann: detached
map: is fed seat/42=A1 seat/A1=ann
bob: resumed
bob: unlocked
bob: holds seat/A1=free
bob: detached
map: is fed seat/42=none seat/A1=free

# nor after a lapse, although the copy of the lock request takes the seat again. Cat's snapshot is far ahead of its shard's commits.
advance 3s
cat: lock order/8
copy cat's requests to seat
cat: lock seat/B1=free
cat: detach 1s seat/B1=cat
let through
advance 12s
---
verdict: ann rolled back (lease expired)
map: is fed seat/42=free
cat: holds order/8=free
cat: holds seat/B1=free
cat: detached
map: is fed seat/B1=cat
verdict: cat rolled back (lease expired)
map: is fed seat/B1=free

deliver
advance 200ms
rows seat
---
seat: nothing
