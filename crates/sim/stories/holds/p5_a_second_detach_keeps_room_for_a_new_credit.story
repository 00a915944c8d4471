# Ann's hold subtracts 5, and Bob turns that into a credit of 15. Cat may not fill the counter.
ann: lock seat/A1
ann: add -5 to seat/left
ann: detach 30s
bob: resume ann
bob: add 20 to seat/left
bob: detach 30s
cat: add 9223372036854775800 to seat/left
cat: commit
eve: resume bob
eve: commit
fay: get seat/left
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: detached
cat: fails (invalid)
eve: resumed
eve: committed
fay: reads seat/left=15
