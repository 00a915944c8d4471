# Cat's resume robs no live owner, and Eve's guess gets nothing.
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 30s
eve: guess ann
bob: resume ann
cat: resume ann
---
ann: holds seat/A1=free
ann: detached
eve: fails (replaced)
bob: resumed
cat: fails (already resumed)

bob: commit
cat: resume ann
---
bob: committed
cat: fails (committed)
