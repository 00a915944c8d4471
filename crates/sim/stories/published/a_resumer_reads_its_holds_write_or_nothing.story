ann: lock seat/A1=free
ann: put seat/A1 sold
ann: detach 1m seat/A1=held seat/42=A1
bob: resume ann
bob: get seat/A1 seat/42
bob: scan seat
bob: lock seat/42=free
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: reads seat/A1=sold seat/42=free
bob: reads seat/A1=sold
bob: holds seat/42=free

# A key that he has unlocked stays hidden from him, so no lock changes what he reads.
bob: unlock seat/42
bob: get seat/42
bob: scan seat
bob: lock seat/42=free
bob: scan seat
bob: commit
rows seat
---
bob: unlocked
bob: reads seat/42=free
bob: reads seat/A1=sold
bob: holds seat/42=free
bob: reads seat/A1=sold
bob: committed
seat: seat/A1=sold
