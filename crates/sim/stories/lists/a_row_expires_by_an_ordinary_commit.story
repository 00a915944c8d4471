# One is on the primary, one is carried for a vote, and one is prewritten. Bob writes the fourth again.
eve: follow
ann: lock seat/A1
ann: lock account.key
ann: put seat/A1 ann ttl:10s
ann: put seat/A2 ann ttl:10s
ann: put account.key paid ttl:11s
ann: put order/key paid ttl:12s
ann: commit
bob: put seat/A2 bob
bob: commit
advance 9s
cat: scan
---
ann: holds seat/A1=free
ann: holds account.key=free
ann: committed
eve: is fed account.key=paid order/key=paid seat/A1=ann seat/A2=ann
bob: committed
eve: is fed seat/A2=bob
cat: reads account.key=paid order/key=paid seat/A1=ann seat/A2=bob

# Cat's snapshot stays as it was.
kill ann
advance 8s
cat: scan
dan: scan
---
eve: is fed seat/A1=free
eve: is fed account.key=free
eve: is fed order/key=free
cat: reads account.key=paid order/key=paid seat/A1=ann seat/A2=bob
dan: reads seat/A2=bob
