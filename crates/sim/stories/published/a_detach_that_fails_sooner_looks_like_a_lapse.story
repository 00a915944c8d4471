# The accounts' shard never prepares, so nobody can have found the hold.
map: follow
ann: lock order/7
ann: lock account/ann
hold ann's prepare to account
ann: detach 10m seat/A1=ann
advance 200ms
ann: cancel
lose
advance 200ms
bob: find seat/A1
locks
---
ann: holds order/7=free
ann: holds account/ann=free
map: is fed seat/A1=ann
map: is fed seat/A1=free
bob: finds no hold
no locks
