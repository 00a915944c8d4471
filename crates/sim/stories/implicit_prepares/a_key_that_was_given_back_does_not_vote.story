# Ann has a vote on the account's shard. The call that times out gives its own key there back.
bob: lock seat/A1
ann: lock order/7 account.kept
ann: lock account.ann seat/A1 wait:100ms
advance 200ms
ann: put account.ann paid
ann: commit
cat: get account.ann
---
bob: holds seat/A1=free
ann: holds order/7=free account.kept=free
ann: fails (lock timeout)
ann: committed
cat: reads account.ann=paid
