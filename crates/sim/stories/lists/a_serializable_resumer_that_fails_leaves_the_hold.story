ann: begin serializable
ann: lock seat/A1
ann: detach 1m
ann: commit
---

bob: lock seat/A1
bob: put seat/A1 bob
bob: detach 1m
cat: resume bob serializable
cat: scan order
dan: put order/1 bob
dan: commit
cat: commit
cat: resume bob serializable
cat: scan order
cat: commit
dan: get seat/A1
---
