# The boss waits for Ann. Bob and Cat wait behind him, but Ann may take more.
boss: add 9 to seat/left
boss: commit
ann: take 1 from seat/left
boss: lock seat/left
bob: take 1 from seat/left
cat: add 100 to seat/left
cat: commit
ann: take 1 from seat/left
---
boss: committed
ann: has 1 from seat/left [2 times]

ann: commit
---
ann: committed
boss: holds seat/left=7

# Both go ahead together.
boss: put seat/left 20
boss: commit
bob: commit
dan: get seat/left
---
bob: has 1 from seat/left
boss: committed
cat: committed
bob: committed
dan: reads seat/left=119
