# Cat waits for the hold, and its resumer for Cat.
ann: lock seat/A1
ann: lock account/ann
ann: detach 5m
bob: resume ann
cat: lock order/7
cat: lock account/ann
bob: lock order/7
advance 1s
bob: rollback
---
ann: holds seat/A1=free
ann: holds account/ann=free
ann: detached
bob: resumed
cat: holds order/7=free
cat: fails (deadlock)
bob: rolled back
