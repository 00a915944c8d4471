ann: begin attempt:9 serializable
ann: prelock seat/sold
ann: get seat/sold
bob: add 1 to seat/sold
bob: commit
advance 1100ms
---
ann: prelocked
ann: reads seat/sold=free
bob: committed

# She has lost the prelock, so nobody else waits.
cat: add 1 to seat/sold
cat: commit
---
cat: committed

ann: put order/report 0
ann: commit
---
ann: fails (conflict)

