# The third replica has Ann's two seats, and has missed more than the log keeps. One of them has been resold since.
# The checks excuse the failure of a call only if its caller is in some trouble, so Cat is cut off from another shard.
short logs
ann: put seat/A1 ann
ann: put seat/A2 ann
ann: commit
advance 100ms
kill seat3
bob: lock seat/A1
bob: put seat/A1 bob
bob: commit
4 times: dan: begin; dan: put seat/B1 a page; dan: commit; advance 200ms
---
ann: committed
bob: holds seat/A1=ann
bob: committed
dan: committed [4 times]

damage seat/A1 on seat1
damage seat/A1 on seat2
damage seat/A2 on seat1
damage seat/A2 on seat2
restart seat3
advance 3s
cut cat from account
cat: get seat/A2
cat: get seat/A1
advance 1s
---
cat: reads seat/A2=ann
cat: fails (damaged)
