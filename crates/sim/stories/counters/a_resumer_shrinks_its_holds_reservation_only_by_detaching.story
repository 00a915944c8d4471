# Bob would keep two of Ann's eight, but his detach never arrives. The hold still has all of them.
dee: put seat/left 10
dee: commit
ann: lock order/7
ann: take 8 from seat/left
ann: detach 5m
bob: resume ann
bob: add 6 to seat/left
hold bob's detach to order
bob: detach 5m
cat: available seat/left
kill bob
lose
advance 8s
cat: available seat/left
---
dee: committed
ann: holds order/7=free
ann: has 8 from seat/left
ann: detached
bob: resumed
cat: could take 2
verdict: bob rolled back (lease expired)
cat: could take 2

# Eve's does. The counter's shard has not heard when Cat asks, nor when Cat takes after Fay's.
eve: resume ann
eve: add 3 to seat/left
hold eve's resolve to seat
eve: detach 5m
cat: available seat/left
lose
fay: resume eve
fay: add 3 to seat/left
hold fay's resolve to seat
fay: detach 5m
cat: take 8 from seat/left
lose
---
eve: resumed
eve: detached
cat: could take 5
fay: resumed
fay: detached
cat: has 8 from seat/left

# A detach that changes nothing leaves the two reserved, so no add may use them.
cat: commit
gil: resume fay
gil: detach 5m
dee: add -1 to seat/left
dee: commit
hal: resume gil
hal: commit
dee: get seat/left
---
cat: committed
gil: resumed
gil: detached
dee: fails (insufficient)
hal: resumed
hal: committed
dee: reads seat/left=0
