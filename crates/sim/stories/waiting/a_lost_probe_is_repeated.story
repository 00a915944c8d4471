ann: lock seat/A1
bob: lock account/shop
cut seat from account
ann: lock account/shop
bob: lock seat/A1
advance 1s
---
ann: holds seat/A1=free
bob: holds account/shop=free

heal seat
advance 500ms
---
bob: fails (deadlock)
