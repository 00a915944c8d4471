# Bob, Cat and Dan fetch the map with the plan, and are cut off before the birth.
bob: get seat/A1
cat: get seat/A1
dan: get seat/A1
plan box
cut bob
cut cat
cut dan
await seat1 is born
advance 50ms
heal bob
heal cat
heal dan
ann: get box/B1
ann: lock box/B1
ann: token
ann: detach 1m
bob: outcome ann
cat: extend ann 2m
dan: resume ann
advance 8s
dan: put box/B1 dan
dan: commit
---
bob: reads seat/A1=free
cat: reads seat/A1=free
dan: reads seat/A1=free
ann: reads box/B1=free
ann: holds box/B1=free
ann: detached
bob: learns that it is undecided
cat: extended, 120 s left
dan: resumed
dan: committed
