cat: begin serializable
cat: scan seat
cat: put order/1 cat
ann: lock seat/A1
ann: detach 1s seat/A1=ann
cat: commit
---
cat: reads nothing
ann: holds seat/A1=free
ann: detached
cat: fails (conflict)

cat: begin serializable
cat: scan seat
cat: put order/1 cat
advance 1s
cat: commit
---
cat: reads seat/A1=ann
verdict: ann rolled back (lease expired)
cat: fails (conflict)

# It still cannot detach.
bob: begin serializable
bob: lock seat/B1
bob: detach 1m seat/B1=bob
---
bob: holds seat/B1=free
bob: fails (invalid)
