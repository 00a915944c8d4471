# Bob keeps Cat waiting. Three buyers pass her, and then the seat is kept for her.
ann: lock seat/A1
bob: lock seat/A2
cat: lock seat/A1 seat/A2
dan: lock seat/A1
eve: lock seat/A1
fay: lock seat/A1
gus: lock seat/A1
ann: rollback
dan: rollback
eve: rollback
fay: rollback
---
ann: holds seat/A1=free
bob: holds seat/A2=free
ann: rolled back
dan: holds seat/A1=free
dan: rolled back
eve: holds seat/A1=free
eve: rolled back
fay: holds seat/A1=free
fay: rolled back

bob: rollback
---
bob: rolled back
cat: holds seat/A1=free seat/A2=free
