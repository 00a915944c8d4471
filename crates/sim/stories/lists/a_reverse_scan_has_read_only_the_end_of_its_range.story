# Newest first, with her own writes, and across shards.
small slices
bob: put order/1 a
bob: put order/2 b
bob: put order/3 c
bob: put order/4 d
bob: put account/bob 9
bob: commit
ann: delete order/4
ann: put order/5 e
ann: reverse order limit:2
cat: reverse order limit:2
dan: reverse
---
bob: committed
ann: reads order/5=e order/3=c
cat: reads order/4=d order/3=c
dan: reads order/4=d order/3=c order/2=b order/1=a account/bob=9

# An old order changes. Ann has not read that far, so her snapshot can move.
bob: put order/1 x
bob: put seat/A1 bob
bob: commit
ann: lock seat/A1
---
bob: committed
ann: holds seat/A1=bob

# A new order would be the first in Cat's list.
bob: put order/6 f
bob: put seat/A2 bob
bob: commit
cat: lock seat/A2
---
bob: committed
cat: fails (conflict)
