# Ann's primary gives her a snapshot in which the account exists. Her request for it is delayed.
history 3s
bob: put account/shop 10
bob: commit
hold ann's lock to account
ann: lock seat/A1 account/shop
suspend ann
---
bob: committed

# Bob closes the account, and even the deletion is collected.
bob: delete account/shop
bob: commit
advance 30s
---
bob: committed
verdict: ann rolled back (lease expired)

# She is not shown a closed account at her old timestamp.
deliver
resume ann
advance 1s
---
ann: fails (too old)
