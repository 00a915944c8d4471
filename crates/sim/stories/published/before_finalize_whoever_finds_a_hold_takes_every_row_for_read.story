# Only the basket's own handle opens what it has read.
old builds
ann: get account/ann
ann: lock order/7
ann: detach 1m seat/A1=ann
cat: put account/cat changed
cat: commit
bob: find seat/A1
bob: resume bob
bob: put account/cat unseen
bob: commit
---
ann: reads account/ann=free
ann: holds order/7=free
ann: detached
cat: committed
bob: finds ann, 60 s left
bob: resumed
bob: may not write account/cat unseen

bob: resume bob
bob: lock account/cat
bob: put account/cat seen
bob: detach 1m
dee: resume ann
dee: resume bob
dee: commit
---
bob: resumed
bob: holds account/cat=changed
bob: detached
dee: fails (replaced)
dee: resumed
dee: committed
