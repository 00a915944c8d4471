ann: lock order/7 account.ann
bob: get account.ann
advance 100ms
cat: get account.ann
kill order1
advance 1s
---
ann: holds order/7=free account.ann=free
bob: reads account.ann=free
cat: reads account.ann=free

# Dan passes the lock without a word to the primary, whose new leader must still refuse her vote.
dan: get account.ann
ann: put account.ann paid
ann: commit
dan: get account.ann
---
dan: reads account.ann=free
ann: committed
dan: reads account.ann=free
