bob: lock seat/A1
ann: lock order/7
ann: lock account.ann seat/A1 wait:100ms
advance 200ms
ann: put account.ann paid
ann: commit
cat: get account.ann
---
bob: holds seat/A1=free
ann: holds order/7=free
ann: fails (lock timeout)
ann: committed
cat: reads account.ann=paid
