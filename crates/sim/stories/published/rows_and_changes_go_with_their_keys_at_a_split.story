# Bob's change has been prepared, and its verdict comes after the split.
ann: lock order/7
ann: detach 8s seat/A1=ann box/1=ann box/2=ann
bob: resume ann
bob: unlock box/2
hold bob's detach to order
bob: detach 4s box/1=bob
split box
await end of split
deliver
advance 500ms
cat: scan
cat: find box/1
cat: find box/2
---
ann: holds order/7=free
ann: detached
bob: resumed
bob: unlocked
bob: detached
cat: reads box/1=bob seat/A1=ann
cat: finds bob, 3 s left
cat: finds no hold

advance 5s
cat: begin
cat: scan
---
verdict: ann rolled back (lease expired)
cat: reads nothing
