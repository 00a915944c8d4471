# The primary keeps Ann's value, since it cannot ask whether that has arrived.
cut account from order seat
copy ann's lock to account
ann: lock order/7 account.ann
ann: put account.ann first
ann: commit
bob: put account.ann second
bob: commit
deliver
locks
---
ann: holds order/7=free account.ann=free
ann: committed
bob: committed
account.ann: held by ann

heal account
cat: lock account.ann
advance 6s
---
cat: holds account.ann=second
