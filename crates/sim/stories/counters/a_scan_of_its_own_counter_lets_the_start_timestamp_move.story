# What Ann has read is the committed 5, and the gap where she adds a row.
dee: put seat/left 5
dee: commit
ann: take 2 from seat/left
ann: add 1 to seat/sold
ann: scan seat
bob: put account/ann 100
bob: commit
ann: lock account/ann
---
dee: committed
ann: has 2 from seat/left
ann: reads seat/left=3 seat/sold=1
bob: committed
ann: holds account/ann=100

# Once the counter has changed, it cannot move.
cat: add 1 to seat/left
cat: put account/cat 1
cat: commit
ann: lock account/cat
---
cat: committed
ann: fails (conflict)
