ann: lock order/7 account.ann
count demotions at order
bob: get account.ann
count demotions at order under 1
advance 100ms
cat: scan
count demotions at order under 1
---
ann: holds order/7=free account.ann=free
bob: reads account.ann=free
order: under 1 demotions
cat: reads nothing
order: 1 demotions

# Now readers need no primary, and her commit needs a prewrite.
cut account from order seat
dan: get account.ann
heal account
hold ann's prewrite to account
ann: put account.ann paid
ann: commit
---
dan: reads account.ann=free

deliver
dan: get account.ann
eve: get account.ann
---
ann: committed
dan: reads account.ann=free
eve: reads account.ann=paid
