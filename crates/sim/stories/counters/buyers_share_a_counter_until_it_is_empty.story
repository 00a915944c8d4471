# Nobody waits. What is reserved cannot be taken again, and readers see only what is committed.
boss: add 5 to seat/left
boss: commit
ann: take 3 from seat/left
bob: take 3 from seat/left
bob: take 2 from seat/left
cat: get seat/left
locks
---
boss: committed
ann: has 3 from seat/left
bob: fails (insufficient)
bob: has 2 from seat/left
cat: reads seat/left=5
seat/left: 3 reserved by ann
seat/left: 2 reserved by bob

# A rollback gives back, and a commit subtracts.
bob: rollback
ann: commit
dan: take 3 from seat/left
dan: take 2 from seat/left
dan: commit
eve: get seat/left
---
bob: rolled back
ann: committed
dan: fails (insufficient)
dan: has 2 from seat/left
dan: committed
eve: reads seat/left=0
