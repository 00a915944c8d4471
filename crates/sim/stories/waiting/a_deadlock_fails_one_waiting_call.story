# Each holds a row and wants the other's. One call fails, and nobody loses a lock.
ann: lock seat/A1
bob: lock account/shop
ann: lock account/shop
bob: lock seat/A1
advance 400ms
locks
---
ann: holds seat/A1=free
bob: holds account/shop=free
bob: fails (deadlock)
seat/A1: held by ann
account/shop: held by bob; 1 waiting: ann
