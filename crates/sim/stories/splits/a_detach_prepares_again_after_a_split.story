# Bob's box becomes the hold's only where he has prepared it.
ann: lock order/7
ann: detach 1m
bob: resume ann
bob: lock box/B1
bob: put box/B1 bob
hold bob's prepare to seat
bob: detach 1m
split box &
lose
advance 1s
cat: resume bob
cat: commit
dan: get box/B1
---
ann: holds order/7=free
ann: detached
bob: resumed
bob: holds box/B1=free
bob: detached
cat: resumed
cat: committed
dan: reads box/B1=bob
