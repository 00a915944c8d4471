# Money moves between two shards while Cat adds them up. She sees neither half of the move.
ann: put account/ann 50
ann: put order/7 50
ann: commit
cat: get account/ann
ann: lock account/ann order/7
ann: put account/ann 20
ann: put order/7 80
ann: commit
cat: get order/7
---
ann: committed
cat: reads account/ann=50
ann: holds account/ann=50 order/7=50
ann: committed
cat: reads order/7=50
