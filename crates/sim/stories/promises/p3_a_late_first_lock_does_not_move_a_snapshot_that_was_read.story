# A first grant is logged before its timestamp has come, so only that leader knows the timestamp.
copy ann's lock to seat
ann: lock seat/A1
let through
ann: get seat/A2
bob: put seat/A2 bob
bob: commit
---
ann: holds seat/A1=free
ann: reads seat/A2=free
bob: committed

# A leader of a later term gets a copy of that request, and takes a new one. Ann's must stay where it was.
cut seat1 from seat2 seat3
advance 500ms
heal seat1
advance 2s
deliver first
ann: lock seat/A2
---
ann: fails (conflict)
