# A load takes no row from its holder. It waits in line, and its rows land above her commit.
ann: lock seat/A2
restore: load seat/A1=saved seat/A2=saved
cat: scan seat
ann: put seat/A2 ann
ann: commit
dan: scan seat
---
ann: holds seat/A2=free
cat: reads nothing
ann: committed
restore: committed
dan: reads seat/A1=saved seat/A2=saved
