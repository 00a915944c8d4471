# Ann has read the price, and loses her seat to Bob. The price is unchanged, but her seat is not.
ann: lock seat/A1
ann: get order/price
cut ann from seat
bob: lock seat/A1 account/shop
advance 6s
bob: put seat/A1 bob
bob: put account/shop paid
bob: commit
ann: lock account/shop
---
ann: holds seat/A1=free
ann: reads order/price=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free account/shop=free
bob: committed

heal ann
advance 2s
---
ann: rolled back (lease expired)
