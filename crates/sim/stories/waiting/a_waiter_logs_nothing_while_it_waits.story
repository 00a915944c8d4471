ann: lock seat/A1
50 fans: lock seat/A1 account/fan#
advance 1s
count entries at account
advance 3s
count entries at account under 4
---
ann: holds seat/A1=free
account: under 4 entries
