# The extension outlives its leader, and the history window. A shorter one takes nothing away.
history 10s
ann: lock seat/A1 seat/A2 account/ann
ann: put account/ann charged
ann: detach 10s
advance 5s
bob: extend ann 12m
bob: extend ann 1s
kill seat.leader
advance 11m
cat: lock account/ann wait:3s
advance 4s
bob: resume ann
bob: commit
bob: extend ann 1m
---
ann: holds seat/A1=free seat/A2=free account/ann=free
ann: detached
bob: extended, 720 s left [2 times]
cat: fails (lock timeout)
bob: resumed
bob: committed
bob: fails (committed)
