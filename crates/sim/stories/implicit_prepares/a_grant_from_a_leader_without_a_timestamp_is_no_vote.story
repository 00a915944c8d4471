# Bob reads the account at its old leader. The new one cannot reach the oracle, so it does not know how high that was.
ann: lock order/7
advance 500ms
bob: get account.ann &
advance 10ms
cut meta &
kill account1
advance 1s
ann: lock account.ann
ann: put account.ann paid
ann: commit
advance 3s
---
ann: holds order/7=free
bob: reads account.ann=free
ann: holds account.ann=free

# Her commit waits for the oracle, and lands above his read.
heal meta
advance 2s
bob: get account.ann
---
ann: committed
bob: reads account.ann=free
