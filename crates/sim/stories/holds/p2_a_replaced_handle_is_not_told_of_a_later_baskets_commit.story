# Ann's payment was for two seats, and only one is sold.
ann: lock seat/A1 seat/A2
ann: put seat/A1 ann
ann: put seat/A2 ann
ann: detach 30s
bob: resume ann
bob: unlock seat/A2
bob: detach 30s
cat: resume bob
cat: commit
dan: resume ann
kill seat
restart seat
advance 3s
dan: resume ann
eve: extend ann 30s
fay: resume bob
---
ann: holds seat/A1=free seat/A2=free
ann: detached
bob: resumed
bob: unlocked
bob: detached
cat: resumed
cat: committed
dan: fails (replaced) [2 times]
eve: fails (replaced)
fay: fails (committed)
