# Cat is first in line for both seats, but Bob still has the second. Dan can use the first at once.
ann: lock seat/A1
bob: lock seat/A2
cat: lock seat/A1 seat/A2
dan: lock seat/A1
eve: lock seat/A1
ann: rollback
---
ann: holds seat/A1=free
bob: holds seat/A2=free
ann: rolled back
dan: holds seat/A1=free

# She has kept her place, ahead of Eve.
bob: rollback
dan: rollback
---
bob: rolled back
cat: holds seat/A1=free seat/A2=free
dan: rolled back
