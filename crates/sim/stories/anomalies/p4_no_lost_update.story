# Both read a balance and write it back. The first to commit wins.
ann: get account/shop
bob: get account/shop
ann: put account/shop 10
bob: put account/shop 20
ann: commit
bob: commit
---
ann: reads account/shop=free
bob: reads account/shop=free
ann: committed
bob: fails (conflict)

# With locks the second waits, and then sees the first's write.
ann: lock account/shop
bob: lock account/shop
ann: put account/shop 30
ann: commit
---
ann: holds account/shop=10
ann: committed
bob: holds account/shop=30
