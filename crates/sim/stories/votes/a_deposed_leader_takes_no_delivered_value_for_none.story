# The old leader sleeps on Ann's vote, while its successor applies her value and the primary drops it.
ann: lock order/7 account.ann
ann: put account.ann paid
ann: stop at BeforeResolve
ann: commit &
advance 10ms
kill ann &
bob: get account.bob &
advance 10ms
cut bob from account2 account3 meta &
suspend account1 &
cut account1 from account2 account3
advance 3s
---
ann: holds order/7=free account.ann=free
ann: stops
bob: reads account.bob=free

bob: get account.ann
resume account1
advance 200ms
---

heal bob
advance 2s
---
bob: reads account.ann=paid
