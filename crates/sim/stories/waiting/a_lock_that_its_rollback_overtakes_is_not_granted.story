# Ann's first call fails at once on Bob's seat. Its request for the account is still waiting for the disk.
bob: lock seat/A1
hold ann's lock to account
ann: lock seat/A1=free account/ann wait:0s
deliver
locks
---
bob: holds seat/A1=free
ann: seat/A1 is locked
seat/A1: held by bob

# Cat cancels a later call and commits, so the verdict clears away the release that her request comes after.
cat: lock order/7
hold cat's lock to account
cat: lock account/cat
cat: cancel
cat: put order/7 cat
cat: commit
deliver
locks
---
cat: holds order/7=free
cat: committed
seat/A1: held by bob
