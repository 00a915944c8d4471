# Bob knows of the child, but not of the parent's new leader. The old one would show him the box too.
ann: put box/B1 ann
ann: put seat/A1 ann
ann: commit
plan box
bob: get seat/A2
suspend seat1 &
cut seat1 from seat2 seat3 meta
advance 4s
cat: get box/B2
advance 2s
cat: lock box/B2
cat: token
bob: outcome cat
advance 1s
bob: scan
resume seat1
advance 2s
---
ann: committed
bob: reads seat/A2=free
cat: reads box/B2=free
cat: holds box/B2=free
bob: learns that it is undecided
bob: reads box/B1=ann seat/A1=ann
