# It was to need no record, and has not been sent.
ann: put seat/A1 ann
ann: put box/B1 ann
ann: stop at BeforeCommit
ann: commit
split box
ann: go on
bob: get seat/A1 box/B1
---
ann: stops
verdict: ann rolled back (it had no record)
ann: committed
bob: reads seat/A1=ann box/B1=ann
