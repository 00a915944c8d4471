ann: lock seat/1 seat/2
ann: put seat/1 ann
ann: detach 5m
web: resume ann
web: unlock seat/1
web: detach 5m
bob: put seat/1 bob
bob: commit
pay: resume web
pay: put seat/1 ann
pay: commit
pay: resume web
pay: commit
---
ann: holds seat/1=free seat/2=free
ann: detached
web: resumed
web: unlocked
web: detached
bob: committed
pay: resumed
pay: may not write seat/1 unseen
pay: resumed
pay: committed
