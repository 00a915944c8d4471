# A seat is sold between two scans of one transaction. The second scan equals the first.
ann: put seat/A1 ann
ann: commit
cat: scan seat
bob: put seat/A2 bob
bob: delete seat/A1
bob: commit
cat: scan seat
dan: scan seat
---
ann: committed
cat: reads seat/A1=ann
bob: committed
cat: reads seat/A1=ann
dan: reads seat/A2=bob
