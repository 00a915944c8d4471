# The leader sends the buyers from replica to replica, while they wait for longer than a lease.
shuffled coordinators
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1
dan: lock seat/A1
advance 20s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 3 waiting: bob cat dan

# Their calls have followed them, so they need the leader's connection no more.
cut seat1 from bob cat dan
advance 1500ms
ann: rollback
bob: rollback
cat: rollback
---
ann: rolled back
bob: holds seat/A1=free
bob: rolled back
cat: holds seat/A1=free
cat: rolled back
dan: holds seat/A1=free
