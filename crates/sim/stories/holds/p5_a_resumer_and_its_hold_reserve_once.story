# Bob's prewrite of Ann's two tickets leaves three. His death gives back neither them nor anything else.
cat: put account/left 5
cat: commit
ann: lock seat/A1
ann: take 2 from account/left
ann: detach 5m
bob: resume ann
bob: stop at BeforeCommit
bob: commit
cat: take 3 from account/left
kill bob
advance 7s
dee: take 1 from account/left
eve: resume ann
eve: commit
cat: commit
fay: get account/left
---
cat: committed
ann: holds seat/A1=free
ann: has 2 from account/left
ann: detached
bob: resumed
bob: stops
cat: has 3 from account/left
verdict: bob rolled back (lease expired)
dee: fails (insufficient)
eve: resumed
eve: committed
cat: committed
fay: reads account/left=0
