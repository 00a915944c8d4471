# All three reach the parent after the boxes have gone. Ann's commit has a record, and Bob's has none.
ann: lock box/B1
ann: put box/B1 ann
bob: put box/B2 bob
cat: lock order/7
hold ann's commit to seat
hold bob's commit to seat
hold cat's lock to seat
ann: commit &
bob: commit &
cat: lock box/B3
pause ann &
pause bob &
pause cat &
split box
deliver
advance 2s
locks
rows box
---
ann: holds box/B1=free
cat: holds order/7=free
order/7: held by cat
box/B1: held by ann
box: nothing
