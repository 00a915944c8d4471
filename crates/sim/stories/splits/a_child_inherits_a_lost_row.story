# Both current copies are damaged while the split waits. seat3 has only an older one, which no log reaches.
# The checks excuse the failure of a call only if its caller is in some trouble, so Dan is cut off from another shard.
short logs
ann: put box/B1 ann
ann: put box/B2 ann
ann: commit
advance 2s
plan box &
cut seat from meta account order &
kill seat3
bob: put box/B1 bob
bob: commit
30 times: cat: put seat/A1 cat; cat: commit
advance 3s
damage box/B1 on seat1
damage box/B1 on seat2
restart seat3
heal seat
await end of split
advance 3s
cut dan from account
dan: get box/B1
eve: get box/B2
advance 3s
---
ann: committed
bob: committed
cat: committed [30 times]
dan: fails (damaged)
eve: reads box/B2=ann
