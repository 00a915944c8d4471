ann: begin attempt:1 serializable
ann: prelock seat/sold
ann: get seat/sold
bob: begin serializable
bob: get seat/sold
bob: add 1 to seat/sold
bob: commit
ann: add 1 to seat/sold
ann: commit
advance 2s
---
ann: prelocked
ann: reads seat/sold=free
bob: reads seat/sold=free
ann: committed
bob: fails (conflict)

# Nor does a basket stop her, or a buyer who only takes. His reservation does not wait, and his commit follows hers.
shop: put seat/left 10
shop: commit
cat: take 2 from seat/left
cat: detach 15m
ann: begin attempt:2 serializable
ann: prelock seat/left
ann: get seat/left
ann: take 1 from seat/left
bob: take 1 from seat/left wait:0s
bob: commit
ann: commit
dan: resume cat
dan: commit
shop: get seat/left
---
shop: committed
cat: has 2 from seat/left
cat: detached
ann: prelocked
ann: reads seat/left=10
ann: has 1 from seat/left
bob: has 1 from seat/left
ann: committed
bob: committed
dan: resumed
dan: committed
shop: reads seat/left=6

