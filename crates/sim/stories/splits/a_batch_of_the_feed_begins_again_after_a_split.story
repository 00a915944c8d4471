# Dan has been told that the commit is all on the parent.
dan: follow
hold dan's listwrites to seat
ann: put seat/A1 ann
ann: put box/B1 ann
ann: commit
advance 100ms
split box &
lose
advance 1s
---
ann: committed
dan: is fed box/B1=ann seat/A1=ann
