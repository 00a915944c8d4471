# The third node has missed the split, so that has not ended. The second comes back with a disk from before it.
plan box
back up seat2
kill seat3
advance 1s
bob: put box/B1 bob
bob: commit
restore seat2
restart seat2
advance 2s
status box
---
verdict: bob rolled back (it had no record)
bob: committed
box1 is a member, box2 is not yet a member, box3 is down

restart seat3
advance 3s
status box
cat: get box/B1
---
box1 is a member, box2 is a member, box3 is a member
cat: reads box/B1=bob
