# The others' small entries get through. Only Bob's call names the split that seat1 cannot learn of, so it refuses that.
own machines
cat: put seat/A2 cat
dan: put seat/A3 dan
hold map deltas to seat1
cut seat1 from meta
advance 3s
lose large packets of seat1
plan wallet &
10 times: ann: put seat/A1 ann; ann: commit
bob: get wallet/1
bob: get seat/A1
cat: commit
advance 150ms
dan: commit
advance 100ms
ann: put seat/A4 ann
ann: commit
advance 200ms
leaders seat
---
ann: committed [10 times]
bob: reads wallet/1=free
ann: committed
bob: reads seat/A1=ann
cat: committed
dan: committed
seat: led by seat1, then seat2
