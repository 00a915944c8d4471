boss: add 5 to seat/left
boss: commit
ann: take 3 from seat/left
boss: add -3 to seat/left
boss: commit
boss: add -2 to seat/left
boss: commit
ann: commit
bob: get seat/left
---
boss: committed
ann: has 3 from seat/left
boss: fails (insufficient)
boss: committed
ann: committed
bob: reads seat/left=0
