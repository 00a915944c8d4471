ann: lock seat/A1 account/ann
ann: put seat/A1 ann
ann: put order/7 paid
ann: detach 30s
kill ann
kill seat.leader
kill account.leader
advance 25s
bob: held seat
bob: resume ann
advance 20s
bob: get order/7
bob: commit
cat: get seat/A1 order/7
---
ann: holds seat/A1=free account/ann=free
ann: detached
bob: sees held: ["seat/A1"]
bob: resumed
bob: reads order/7=paid
bob: committed
cat: reads seat/A1=ann order/7=paid
