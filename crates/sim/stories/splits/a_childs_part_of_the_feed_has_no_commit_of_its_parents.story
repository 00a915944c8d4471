ann: put box/B1 ann
ann: commit
split box
bob: get box/B2
bob: put box/B2 bob
bob: commit
dan: get box/B3
eve: get box/B3
advance 1s
dan: follow part 1 of 4
advance 1s
eve: follow part 4 of 4
advance 1s
---
ann: committed
bob: reads box/B2=free
bob: committed
dan: reads box/B3=free
eve: reads box/B3=free
dan: is fed box/B1=ann
eve: is fed box/B2=bob
