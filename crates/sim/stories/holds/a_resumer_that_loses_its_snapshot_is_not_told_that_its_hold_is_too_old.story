# The operator gives up another row, and with it the shard's history. A webhook that is told "too old" would refund the card.
# The checks excuse the failure of a call only if its caller is in some trouble, so both are cut off from another shard.
ann: lock order/7
ann: put seat/A1 ann
ann: detach 5m
cat: lock order/8
cat: detach 5m
dee: put seat/Z9 dee
dee: commit
advance 1s
damage seat/Z9 on seat
bob: resume ann
bob: put seat/A2 ann
eve: resume cat
dee: get seat/B1
cut bob from account
cut eve from account
abandon row seat/Z9
bob: commit
eve: get seat/B1
eve: give back
---
ann: holds order/7=free
ann: detached
cat: holds order/8=free
cat: detached
dee: committed
bob: resumed
eve: resumed
dee: reads seat/B1=free
bob: fails (unavailable)
eve: fails (unavailable)
eve: gave it back

# Both holds are whole.
heal bob
heal eve
bob: resume ann
bob: put seat/A2 ann
bob: commit
eve: resume cat
eve: get seat/B1
eve: commit
---
bob: resumed
bob: committed
eve: resumed
eve: reads seat/B1=free
eve: committed
