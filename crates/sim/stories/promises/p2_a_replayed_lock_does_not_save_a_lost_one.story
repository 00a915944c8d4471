# Ann loses her seat while she is paused, and Bob buys it.
ann: lock order/7
copy ann's lock to seat
ann: lock seat/A1
pause ann
bob: lock seat/A1
advance 6s
bob: put seat/A1 bob
bob: commit
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
bob: committed

# Once the shard has forgotten her, a copy of her request locks the seat again.
# She cannot reach her primary, so the seat's shard must refuse her write by itself.
advance 4s
deliver
cut ann from order
resume ann &
ann: put seat/A1 ann &
ann: commit
locks
---
seat/A1: held by ann

# It did: the row is held, and not prewritten.
advance 500ms
heal ann
advance 6s
cat: get seat/A1
locks
---
ann: rolled back (lease expired)
cat: reads seat/A1=bob
no locks
