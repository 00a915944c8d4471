# Ann holds a lock and Cat a snapshot for ten windows, while the row that both read is rewritten.
history 3s
bob: put account/shop 10
bob: commit
ann: lock seat/A1
cat: get order/7
bob: put account/shop 20
bob: commit
advance 30s
ann: get account/shop
ann: put seat/A1 ann
ann: commit
advance 20s
cat: get account/shop
---
bob: committed
ann: holds seat/A1=free
cat: reads order/7=free
bob: committed
ann: reads account/shop=10
ann: committed
cat: reads account/shop=10

# Once they are gone, so is that history.
cat: rollback
advance 20s
dan: begin as of cat
dan: get account/shop
---
cat: rolled back
dan: fails (too old)
