# Ann's and Cat's snapshots are past the middle of the history, and their pins have not arrived. Bob was the first committer.
history 6s
hold ann's pin to meta
hold cat's pin to meta
ann: get order/1
cat: get order/2
bob: put seat/A1 bob
bob: put seat/A2 bob
bob: put seat/left 1
bob: commit
advance 4s
dan: get seat/A3
ann: put seat/A1 ann
ann: token
ann: commit
cat: put seat/A2 cat
cat: take 1 from seat/left
cat: commit
lose
---
ann: reads order/1=free
cat: reads order/2=free
bob: committed
dan: reads seat/A3=free
ann: fails (conflict)
cat: has 1 from seat/left
cat: fails (conflict)
