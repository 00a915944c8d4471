# Bob's extension adds nothing to Ann's own ttl, and still counts once Dee has replaced that, also after a checkpoint.
short logs
ann: lock seat/A1
ann: detach 5m
bob: extend ann 30s
20 times: cat: put seat/B1 a page; cat: commit
advance 3s
kill seat
restart seat
advance 3s
dee: resume ann
dee: detach 1s
advance 20s
---
ann: holds seat/A1=free
ann: detached
bob: extended, 300 s left
cat: committed [20 times]
dee: resumed
dee: detached

advance 3s
---
verdict: ann rolled back (lease expired)
