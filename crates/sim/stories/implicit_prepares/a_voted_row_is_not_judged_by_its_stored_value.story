# Ann has been told that she committed, but the account's shard has not.
hold ann's resolve to account
ann: lock order/7 account.ann
ann: put account.ann paid
ann: commit
bob: lock account.ann=paid
advance 100ms
---
ann: holds order/7=free account.ann=free
ann: committed
bob: holds account.ann=paid
