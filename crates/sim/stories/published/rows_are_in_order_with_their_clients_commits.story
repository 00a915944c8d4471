# Without the oracle, only Ann's coordinator can put these three in order. Each lands on another shard.
ann: lock seat/A1
ann: detach 1m
bob: lock account/ann
bob: put account/ann charged
bob: detach 1m
cat: lock order/7
cat: put order/7 open
cat: detach 1m
advance 400ms
dee: get order/8
pause meta
eve: resume cat
advance 1s
eve: commit
advance 3s
eve: resume ann
advance 1s
eve: detach 1m seat/A1=held
advance 2s
resume meta
advance 2s
dan: follow
advance 1s
op: abort eve
op: abort bob
advance 200ms
---
ann: holds seat/A1=free
ann: detached
bob: holds account/ann=free
bob: detached
cat: holds order/7=free
cat: detached
dee: reads order/8=free
eve: resumed
eve: committed
eve: resumed
eve: detached
dan: is fed order/7=open
dan: is fed seat/A1=held
dan: is fed seat/A1=free
op: learns that it rolled back (aborted) [2 times]
