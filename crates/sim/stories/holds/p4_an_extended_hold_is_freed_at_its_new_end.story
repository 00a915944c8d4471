# Nobody waits for Dee's seat. Cat waits at the other shard, which has not been told of the extension.
ann: lock seat/A1 seat/A2 account/ann
ann: detach 5s
dee: lock seat/B1
dee: detach 5s
cat: lock account/ann
bob: extend ann 30s
bob: extend dee 40s
advance 29s
---
ann: holds seat/A1=free seat/A2=free account/ann=free
ann: detached
dee: holds seat/B1=free
dee: detached
bob: extended, 30 s left
bob: extended, 40 s left

advance 2s
---
verdict: ann rolled back (lease expired)
cat: holds account/ann=free

advance 10s
bob: extend ann 30s
---
verdict: dee rolled back (lease expired)
bob: rolled back (lease expired)
