# Nothing shows what the lost disks had, or who has seen it.
ann: put seat/A1 ann
ann: commit
bob: get seat/A1
cat: follow
dan: follow as outbox
advance 1s
wipe seat1
wipe seat2
restart seat1
restart seat2
advance 2s
accept risk at seat1
advance 3s
bob: get seat/A2
---
ann: committed
bob: reads seat/A1=ann
cat: is fed seat/A1=ann
dan: is fed seat/A1=ann
cat: fails (too old)
dan: fails (too old)
bob: fails (too old)

eve: get seat/A1
fay: follow from eve
eve: put seat/A2 eve
eve: commit
advance 1s
---
eve: reads seat/A1=ann
eve: committed
fay: is fed seat/A2=eve
