# No replica can say how her first sale ended. That cannot concern a later one.
ann: lock seat/A1
ann: put seat/A1 ann
ann: token
ann: commit
advance 100ms
damage records of seat on seat
bob: outcome ann
advance 5s
ann: lock seat/A2
ann: put seat/A2 ann
ann: commit
bob: put seat/A3 bob
bob: commit
---
ann: holds seat/A1=free
ann: committed
bob: fails (unknown)
ann: holds seat/A2=free
ann: committed
bob: committed

# A leader that has been rebuilt knows less of what was lost, so its first buyers wait for a moment.
wipe seat3
restart seat3
advance 3s
wipe seat2
restart seat2
advance 3s
kill seat.leader
advance 300ms
ann: lock seat/A4
advance 1500ms
ann: put seat/A4 ann
ann: commit
---
ann: holds seat/A4=free
ann: committed
