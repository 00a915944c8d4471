# While the oracle is away, three commits take the accounts' shard past its last timestamp. Only the floor of Ann's vote
# tells her primary of that.
ann: lock order/7
bob: lock account.bob
cat: lock account.cat
dan: lock account.dan
bob: put account.bob paid
cat: put account.cat paid
dan: put account.dan paid
cut meta
bob: commit
cat: commit
dan: commit
advance 3s
ann: lock account.ann
ann: put account.ann paid
ann: commit
advance 3s
heal meta
advance 2s
eve: get account.ann
---
ann: holds order/7=free
bob: holds account.bob=free
cat: holds account.cat=free
dan: holds account.dan=free
bob: committed
cat: committed
dan: committed
ann: holds account.ann=free
ann: committed
eve: reads account.ann=paid
