# Cat's read is known only to a leader that dies. Ann began before her, and commits after.
ann: lock seat/A1
cat: get seat/A1
kill seat.leader
advance 1s
ann: put seat/A1 ann
ann: commit
cat: get seat/A1
---
ann: holds seat/A1=free
cat: reads seat/A1=free
ann: committed
cat: reads seat/A1=free
