# Bob waits for the seat, and keeps the account while nobody wants it. The account's new leader has never heard from him.
ann: lock seat/A1
bob: lock seat/A1 account/shop
kill account.leader
advance 1s
cat: lock account/shop
advance 700ms
---
ann: holds seat/A1=free
cat: holds account/shop=free

ann: rollback
cat: rollback
---
ann: rolled back
bob: holds seat/A1=free account/shop=free
cat: rolled back
