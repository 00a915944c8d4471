# Ann's prewrite keeps Bob's delta unfolded, and Cat has a reservation, when the replica that will lead is rebuilt.
short logs
boss: add 5 to seat/left
boss: commit
ann: begin lease:60s
ann: lock order/1
ann: add 1 to seat/left
ann: stop at BeforeCommit
ann: commit
bob: add 10 to seat/left
bob: commit
cat: take 15 from seat/left
cat: add 15 to account/sold
cat: detach 30s
wipe seat2
restart seat2
advance 3s
wipe seat3
restart seat3
advance 3s
status seat
kill seat1
advance 3s
---
boss: committed
ann: holds order/1=free
ann: stops
bob: committed
cat: has 15 from seat/left
cat: detached
seat1 is a member, seat2 is a member, seat3 is a member

dan: take 1 from seat/left
eve: resume cat
eve: commit
ann: go on
fay: get seat/left account/sold
advance 1s
---
dan: fails (insufficient)
eve: resumed
eve: committed
ann: committed
fay: reads seat/left=1 account/sold=15
