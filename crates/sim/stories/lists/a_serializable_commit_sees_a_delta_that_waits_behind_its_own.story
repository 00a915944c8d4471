# Both count no ticket. Bob commits above Ann's prewritten delta, so his cannot become a version until she has a verdict.
ann: begin serializable
bob: begin serializable
ann: lock seat/A1
bob: lock order/7
ann: get account/sold
bob: get account/sold
ann: add 1 to account/sold
bob: add 1 to account/sold
bob: stop at BeforeCommit
bob: commit
hold ann's verify to account
ann: commit
cat: get order/1
bob: go on
deliver
dan: get account/sold
---
ann: holds seat/A1=free
bob: holds order/7=free
ann: reads account/sold=free
bob: reads account/sold=free
bob: stops
cat: reads order/1=free
bob: committed
ann: fails (conflict)
dan: reads account/sold=1
