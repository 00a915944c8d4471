# Bob, Cat and Dan have the map from before the split was planned.
bob: begin
cat: begin
dan: begin
split box
ann: get box/B1
ann: lock box/B1
ann: token
ann: detach 1m
bob: outcome ann
cat: extend ann 2m
dan: resume ann
dan: commit
---
ann: reads box/B1=free
ann: holds box/B1=free
ann: detached
bob: learns that it is undecided
cat: extended, 120 s left
dan: resumed
dan: committed
