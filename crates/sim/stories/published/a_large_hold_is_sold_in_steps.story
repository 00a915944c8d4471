small slices
map: follow
ann: lock order/7
ann: put seat/A1 sold
ann: put seat/A2 sold
ann: put seat/A3 sold
ann: detach 1m seat/A1=held seat/A2=held seat/A3=held seat/A4=held
cat: lock seat/A4=free
dee: lock seat/A2=free
bob: resume ann
bob: unlock seat/A3
bob: commit
advance 300ms
rows seat
---
ann: holds order/7=free
ann: detached
map: is fed seat/A1=held seat/A2=held seat/A3=held seat/A4=held
bob: resumed
bob: unlocked
bob: committed
cat: holds seat/A4=free
dee: seat/A2 is not as expected
map: is fed seat/A1=sold seat/A2=sold seat/A4=free
map: is fed seat/A3=free
seat: seat/A1=sold seat/A2=sold
