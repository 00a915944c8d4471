# Both commits reach the parent after the box has gone. Ann's has a record, and Bob's has none.
ann: lock box/B1
ann: put box/B1 ann
bob: put box/B2 bob
hold ann's commit to seat
ann: commit
pause ann
let through
hold bob's commit to seat
bob: commit
pause bob
split box
deliver
resume ann
resume bob
advance 1s
cat: get box/B1 box/B2
---
ann: holds box/B1=free
ann: committed
verdict: bob rolled back (it had no record)
bob: committed
cat: reads box/B1=ann box/B2=bob
