boss: add 9 to seat/left
boss: commit
ann: take 1 from seat/left
bob: take 2 from seat/left
ann: lock seat/left
bob: lock seat/left
---
boss: committed
ann: has 1 from seat/left
bob: has 2 from seat/left
bob: fails (deadlock)

bob: commit
---
ann: holds seat/left=6
bob: committed
