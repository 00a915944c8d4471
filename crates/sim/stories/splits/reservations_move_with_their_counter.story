boss: add 5 to box/left
boss: commit
ann: take 3 from box/left
split box
bob: take 3 from box/left
bob: take 2 from box/left
bob: commit
ann: commit
cat: get box/left
---
boss: committed
ann: has 3 from box/left
bob: fails (insufficient)
bob: has 2 from box/left
bob: committed
ann: committed
cat: reads box/left=0
