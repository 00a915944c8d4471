# One of Bob's prewrites is in place when he stops. The other arrives after Cat has resumed, on a shard that she does not write.
ann: lock seat/A1
ann: lock account/ann order/7
ann: put account/ann ann
ann: detach 5m
bob: resume ann
bob: put account/ann bob
bob: put order/7 bob
hold bob's prewrite to order
bob: commit
pause bob
cat: resume ann
advance 5500ms
cat: resume ann
deliver
cat: commit
dee: get account/ann order/7
advance 2s
locks
---
ann: holds seat/A1=free
ann: holds account/ann=free order/7=free
ann: detached
bob: resumed
cat: fails (already resumed)
verdict: bob rolled back (lease expired)
cat: resumed
cat: committed
dee: reads account/ann=ann order/7=free
no locks
