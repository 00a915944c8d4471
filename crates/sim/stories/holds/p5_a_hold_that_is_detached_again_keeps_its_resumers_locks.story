# His token then tells what becomes of the hold.
cat: put order/left 1
cat: commit
ann: lock seat/A1
ann: detach 30s
bob: resume ann
bob: lock account/bob
bob: put account/bob bob
bob: take 1 from order/left
bob: token
bob: detach 5m
advance 1m
cat: lock account/bob wait:0s
cat: take 1 from order/left
cat: outcome bob
---
cat: committed
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: holds account/bob=free
bob: has 1 from order/left
bob: detached
cat: account/bob is locked
cat: fails (insufficient)
cat: learns that it is undecided

dee: resume bob
dee: commit
cat: outcome bob
eve: get account/bob order/left
---
dee: resumed
dee: committed
cat: learns that it committed
eve: reads account/bob=bob order/left=0
