# The scan stopped at account/b1. The hold may not keep that key, so account/b0 counts as read, and account/a1 does not.
cat: put account/b1 open
cat: commit
ann: reverse account limit:1
ann: lock seat/A1
ann: detach 5m seat/A1=ann
cat: put account/a1 open
cat: put account/b0 open
cat: commit
bob: find seat/A1
bob: resume bob
bob: put account/b0 unseen
bob: commit
dee: resume ann
dee: put account/b0 unseen
dee: commit
bob: resume bob
bob: put account/a1 unseen
bob: commit
---
cat: committed
ann: reads account/b1=open
ann: holds seat/A1=free
ann: detached
cat: committed
bob: finds ann, 300 s left
bob: resumed
bob: may not write account/b0 unseen
dee: resumed
dee: may not write account/b0 unseen
bob: resumed
bob: committed
