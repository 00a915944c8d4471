# The show is cancelled while the basket is detached. Bob's snapshot is from his resume, and stays there.
ann: get account/show
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 1m
cat: put account/show cancelled
cat: commit
bob: resume ann
cat: put account/show postponed
cat: commit
bob: get account/show seat/A1
---
ann: reads account/show=free
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
cat: committed
bob: reads account/show=cancelled seat/A1=ann
