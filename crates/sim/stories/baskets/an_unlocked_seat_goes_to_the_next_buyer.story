# The account is a vote on another shard.
ann: lock seat/1 seat/2 account.ann
ann: put seat/1 ann
ann: put seat/2 ann
ann: put account.ann paid
bob: lock seat/1 account.ann
ann: unlock seat/1 account.ann seat/9
ann: get seat/1 seat/2
ann: commit
bob: get seat/2
bob: rollback
cat: get seat/1 seat/2 account.ann
---
ann: holds seat/1=free seat/2=free account.ann=free
ann: unlocked
bob: holds seat/1=free account.ann=free
ann: reads seat/1=free seat/2=ann
ann: committed
bob: reads seat/2=free
bob: rolled back
cat: reads seat/1=free seat/2=ann account.ann=free

# A reservation is no lock, and the refusal changes nothing.
cat: put account/left 5
cat: commit
dan: lock seat/3
dan: take 1 from account/left
dan: unlock seat/3 account/left
locks
---
cat: committed
dan: holds seat/3=free
dan: has 1 from account/left
dan: fails (invalid)
seat/3: held by dan
account/left: 1 reserved by dan
