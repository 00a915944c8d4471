# A lock without a value stops no reader.
ann: lock order/7
ann: lock seat/A1
bob: get seat/A1
---
ann: holds order/7=free
ann: holds seat/A1=free
bob: reads seat/A1=free

# Behind a prewrite a reader asks the primary, and leaves the writer alone.
ann: put seat/A1 ann
ann: stop at BeforeCommit
ann: commit
cat: get seat/A1
---
ann: stops
cat: reads seat/A1=free

# The commit lands above that read, which stays true.
ann: go on
cat: get seat/A1
dan: get seat/A1
---
ann: committed
cat: reads seat/A1=free
dan: reads seat/A1=ann
