# Bob is connected to no node of the seats, so only their answer tells him.
ann: put box/B1 ann
ann: commit
bob: get order/7
split box
cat: put box/B1 cat
cat: commit
bob: begin
bob: scan
---
ann: committed
bob: reads order/7=free
cat: committed
bob: reads box/B1=cat
