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

# Cat's snapshot stays as it was.
kill ann
advance 7s
cat: scan
dan: scan
---
