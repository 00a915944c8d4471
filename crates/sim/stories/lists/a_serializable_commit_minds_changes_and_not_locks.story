# Bob's hold is no change, and neither is a row past the end of Ann's page.
dan: put seat/A1 dan
dan: put seat/A3 dan
dan: commit
ann: begin serializable
ann: scan seat limit:2
ann: get account.bob
bob: lock seat/A2 account.bob
bob: put seat/A2 bob
bob: detach 3s
dan: put seat/A4 dan
dan: commit
ann: put order/1 ann
ann: commit
---
dan: committed
ann: reads seat/A1=dan seat/A3=dan
ann: reads account.bob=free
bob: holds seat/A2=free account.bob=free
bob: detached
dan: committed
ann: committed

# Cat's commit is known only to its primary. Ann writes nothing.
ann: begin serializable
ann: get account.cat
cat: lock order/2
cat: lock account.cat
cat: put account.cat 5
cat: stop at BeforeResolve
cat: commit
ann: commit
advance 5s
---
ann: reads account.cat=free
cat: holds order/2=free
cat: holds account.cat=free
cat: stops
ann: fails (conflict)
verdict: bob rolled back (lease expired)
