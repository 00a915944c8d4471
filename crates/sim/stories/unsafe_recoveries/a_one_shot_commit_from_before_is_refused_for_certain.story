# The repair has ended the shard's history, but has kept its verdicts. Cat's commit is among them, and a late copy of it changes nothing.
ann: get seat/A1
bob: get seat/A2
cat: get seat/A3
cat: put seat/A3 cat
copy cat's commit to seat
cat: commit
let through
advance 1s
wipe seat1
wipe seat2
restart seat1
restart seat2
advance 2s
accept risk at seat1
advance 3s
ann: put seat/A1 ann
ann: commit
deliver
---
ann: reads seat/A1=free
bob: reads seat/A2=free
cat: reads seat/A3=free
cat: committed
ann: fails (too old)

# Bob does not hear the first refusal.
bob: put seat/A2 bob
hold replies to bob
bob: commit
lose
advance 3s
dan: scan seat
---
bob: fails (too old)
dan: reads seat/A3=cat
