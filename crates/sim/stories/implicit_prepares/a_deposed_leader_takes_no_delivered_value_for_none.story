# The old leader sleeps on Ann's vote and Bob's read, while its successor applies her value and the primary drops it.
cut order from account1
ann: lock order/7 account.ann
cut account from order seat &
ann: put account.ann paid
ann: stop at BeforeResolve
ann: commit
kill ann
advance 100ms
cut bob from account2 account3 meta
bob: get account.ann
cut account1 from account2 account3 meta &
suspend account1 &
heal account &
advance 7s
---
ann: holds order/7=free account.ann=free
ann: stops

# The verdict now comes without a value. Under the old ceiling that would read as "she did not write it".
heal order &
resume account1
advance 200ms
---

heal bob
advance 2s
---
bob: reads account.ann=paid
