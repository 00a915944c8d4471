# A load does not replace a counter under somebody's reservation.
ann: load seat/left=10
bob: take 4 from seat/left
restore: load seat/left=1
bob: commit
cat: get seat/left
---
ann: committed
bob: has 4 from seat/left
bob: committed
restore: committed
cat: reads seat/left=1
