# Bob's debit would use what Dee has just reserved, so his detach is refused. The hold gets neither his seat nor his tickets.
dee: put seat/left 10
dee: put account/shop 5
dee: commit
ann: lock seat/A1
ann: detach 5m
bob: resume ann
bob: lock seat/A2
bob: take 10 from seat/left
bob: add -1 to account/shop
hold bob's prepare to account
bob: detach 5m
dee: take 5 from account/shop
deliver
dee: rollback
locks
---
dee: committed
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: holds seat/A2=free
bob: has 10 from seat/left
dee: has 5 from account/shop
bob: fails (insufficient)
dee: rolled back
seat/A1: held by ann

# One that is accepted hands all three on.
bob: resume ann
bob: lock seat/A2
bob: take 10 from seat/left
bob: add -1 to account/shop
bob: detach 5m
locks
cat: resume bob
cat: commit
eve: get seat/left account/shop
---
bob: resumed
bob: holds seat/A2=free
bob: has 10 from seat/left
bob: detached
seat/A1: held by ann
seat/A2: held by ann
seat/left: prewritten by ann
account/shop: prewritten by ann
cat: resumed
cat: committed
eve: reads seat/left=0 account/shop=4
