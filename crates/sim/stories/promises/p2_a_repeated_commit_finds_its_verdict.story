# Ann commits in one round, and the answer is lost. Bob then locks the row.
ann: get seat/A1
ann: put seat/A1 ann
deafen ann from seat
ann: commit
bob: lock seat/A1
---
ann: reads seat/A1=free
bob: holds seat/A1=ann

# Her retry meets his lock, and is told her own outcome instead.
heal ann
advance 2s
---
ann: committed
