# Bob's hold is no change, and neither is a row past the end of Ann's page.
dan: put seat/A1 dan
dan: put seat/A3 dan
dan: commit
ann: begin serializable
ann: scan seat limit:2
ann: get account.bob
bob: lock seat/A2 account.bob
bob: put seat/A2 bob
bob: detach 1m
dan: put seat/A4 dan
dan: commit
ann: put order/1 ann
ann: commit
---

# Cat's commit is known only to its primary. Ann writes nothing.
ann: begin serializable
ann: get account.cat
cat: lock order/2
cat: lock account.cat
cat: put account.cat 5
cat: stop at BeforeResolve
cat: commit
ann: commit
---
