boss: add 5 to seat/left
boss: commit
ann: take 2 from seat/left
hold replies to ann
ann: take 3 from seat/left
ann: cancel
lose
locks
---
boss: committed
ann: has 2 from seat/left
seat/left: 2 reserved by ann

bob: take 4 from seat/left
bob: take 3 from seat/left
---
bob: fails (insufficient)
bob: has 3 from seat/left
