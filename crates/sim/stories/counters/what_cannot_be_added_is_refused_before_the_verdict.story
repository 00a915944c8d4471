boss: put account/name shop
boss: put account/full 9223372036854775800
boss: commit
ann: lock order/1
ann: put order/1 ann
ann: add 1 to account/name
ann: commit
---
boss: committed
ann: holds order/1=free
ann: fails (invalid)

# Either would fit alone. Bob's counts from its prewrite on.
bob: lock order/2
bob: add 5 to account/full
bob: stop at BeforeCommit
bob: commit
cat: add 5 to account/full
cat: commit
bob: go on
dan: get order/1 account/name account/full
---
bob: holds order/2=free
bob: stops
cat: fails (invalid)
bob: committed
dan: reads order/1=free account/name=shop account/full=9223372036854775805
