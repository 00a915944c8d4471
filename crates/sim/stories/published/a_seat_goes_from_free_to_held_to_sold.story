# The map is one scan and one watch. The sale deletes the basket's row at its own timestamp.
map: follow
ann: lock seat/A1=free
ann: put seat/A1 sold
ann: detach 10m seat/A1=held order/42=A1
cat: scan
---
ann: holds seat/A1=free
ann: detached
map: is fed seat/A1=held
map: is fed order/42=A1
cat: reads order/42=A1 seat/A1=held

bob: find order/42
bob: resume bob
bob: commit
advance 1s
cat: begin
cat: scan
cat: find order/42
cat: find seat/A1
locks
---
bob: finds A1, 600 s left
bob: resumed
bob: committed
map: is fed order/42=free seat/A1=sold
cat: reads seat/A1=sold
cat: finds no hold [2 times]
no locks
