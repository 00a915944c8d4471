ann: put seat/A1 ann
ann: put box/B1 ann
ann: commit
hold bob's scan to seat
bob: scan
let through
hold cat's get to seat
cat: get seat/A1 box/B1
let through
hold dan's scan to seat
dan: scan box
pause bob
pause cat
pause dan
split box
deliver
resume bob
resume cat
resume dan
---
ann: committed
bob: reads box/B1=ann seat/A1=ann
cat: reads seat/A1=ann box/B1=ann
dan: reads box/B1=ann
