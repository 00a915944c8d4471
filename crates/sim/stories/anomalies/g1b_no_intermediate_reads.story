# Only a transaction's last write to a row is ever seen.
ann: lock seat/A1
ann: put seat/A1 draft
bob: get seat/A1
ann: put seat/A1 final
ann: commit
bob: get seat/A1
cat: get seat/A1
---
ann: holds seat/A1=free
bob: reads seat/A1=free
ann: committed
bob: reads seat/A1=free
cat: reads seat/A1=final
