# Bob gives up a detach that his primary has accepted, and tells the other shards that he has rolled back.
dee: put seat/left 10
dee: commit
ann: lock order/7
ann: detach 5m
bob: resume ann
bob: lock seat/A1
bob: take 3 from seat/left
hold bob's detach to order
bob: detach 5m
hold replies to bob
deliver
bob: cancel
advance 200ms
locks
---

# The seat's shard hears of Eve's detach from nobody, until Fay gets there.
cat: lock order/8
cat: detach 5m
eve: resume cat
eve: lock seat/A2
eve: put seat/A2 eve
eve: take 7 from seat/left
cut seat from order
hold eve's resolve to seat
eve: detach 5m
lose
fay: resume eve
fay: commit
advance 2s
dee: get seat/A2 seat/left
---
