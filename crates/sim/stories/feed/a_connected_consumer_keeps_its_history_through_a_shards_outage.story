# The feed waits for the accounts for ten history windows, while seats are sold and sold again.
history 2s
fay: follow
advance 10s
kill account
ann: put seat/A1 ann
ann: commit
bob: put seat/A1 bob
bob: commit
advance 20s
restart account
advance 5s
---
ann: committed
bob: committed
fay: is fed seat/A1=ann
fay: is fed seat/A1=bob
