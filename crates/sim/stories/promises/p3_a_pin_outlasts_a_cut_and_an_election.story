# Ann has no lease, like a backup.
history 3s
cat: put account/price 10
cat: commit
ann: get order/7
cat: put account/price 20
cat: commit
advance 20s
cut ann
advance 20s
kill meta.leader
advance 40s
heal ann
advance 1s
ann: get account/price
---
cat: committed
ann: reads order/7=free
cat: committed
ann: reads account/price=10

# It is not kept for ever.
cut ann
advance 690s
heal ann
advance 1s
ann: get account/shop
---
ann: fails (too old)
