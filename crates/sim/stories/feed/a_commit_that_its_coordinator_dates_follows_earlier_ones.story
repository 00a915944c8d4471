# Ann's shards fall idle while she pays, and Bob commits on a third. Her account needs a prewrite.
ann: lock seat/A1
ann: put seat/A1 ann
ann: put account/ann paid
advance 400ms
bob: lock order/7
bob: put order/7 authorised
bob: commit
advance 60ms
ann: commit
dan: follow
advance 1s
---
ann: holds seat/A1=free
bob: holds order/7=free
bob: committed
ann: committed
dan: is fed order/7=authorised
dan: is fed account/ann=paid seat/A1=ann
