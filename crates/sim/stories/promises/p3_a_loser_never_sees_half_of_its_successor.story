# Ann has read the seat as free. Cut off from her primary, she loses it to Bob, who also pays.
ann: lock seat/A1
cut ann from seat
bob: lock seat/A1 account/shop
advance 6s
bob: put seat/A1 bob
bob: put account/shop paid
bob: commit
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free account/shop=free
bob: committed

# The account's shard grants her the row. She must not see his payment beside a free seat.
ann: lock account/shop
---

heal ann
advance 2s
---
ann: rolled back (lease expired)
