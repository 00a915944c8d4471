# Bob waits for a seat behind Ann. It passes to Cat, who then wants what Bob holds.
ann: lock seat/A1
cat: lock seat/A1
bob: lock account/shop
bob: lock seat/A1
advance 1s
ann: rollback
cat: lock account/shop
advance 400ms
locks
---
ann: holds seat/A1=free
bob: holds account/shop=free
ann: rolled back
cat: holds seat/A1=free
bob: fails (deadlock)
seat/A1: held by cat
account/shop: held by bob; 1 waiting: cat
