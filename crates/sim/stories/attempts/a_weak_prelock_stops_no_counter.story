# It lets a take pass, and does not wait behind a reservation.
shop: put seat/left 10
shop: commit
ann: begin attempt:1
ann: prelock seat/left
bob: take 1 from seat/left wait:0s
ann: begin attempt:2
ann: prelock seat/left
ann: rollback
bob: commit
---
shop: committed
ann: prelocked
bob: has 1 from seat/left
ann: prelocked
ann: rolled back
bob: committed

# A take that has stood in line gets its share, whether the prelock came before it or after.
shop: lock seat/left
ann: begin attempt:3
ann: prelock seat/left
bob: take 1 from seat/left
ann: begin attempt:4
ann: prelock seat/left
shop: commit
ann: rollback
bob: commit
---
shop: holds seat/left=9
ann: prelocked
bob: has 1 from seat/left
shop: committed
ann: rolled back
bob: committed

# Once the work has locked the row itself, the lock is an ordinary one.
ann: begin attempt:5
ann: prelock seat/left
ann: lock seat/left
bob: take 1 from seat/left wait:0s
---
ann: prelocked
ann: holds seat/left=8
bob: seat/left is locked

# Work that has lost its prelock unawares conflicts.
ann: begin attempt:6
ann: prelock seat/left
ann: get seat/left
bob: add 5 to seat/left
bob: commit
advance 1100ms
ann: put seat/left 108
ann: commit
---
ann: prelocked
ann: reads seat/left=8
bob: committed
ann: fails (conflict)

