# No prewrite gets through. A row with a tag is no vote, and neither is one that was never locked.
hold ann's prewrite to account
ann: lock order/7 account.ann
ann: put order/7 ann
ann: put account.ann paid
ann: commit
bob: get account.ann
---
ann: holds order/7=free account.ann=free
ann: committed
bob: reads account.ann=paid

ann: lock order/8
ann: lock account/ann
ann: put account/ann paid
ann: commit
---
ann: holds order/8=free
ann: holds account/ann=free

deliver
---
ann: committed
