shop: put seat/left 10
shop: commit
ann: begin attempt:1 serializable
ann: prelock seat/left
ann: get seat/left
kill seat.leader
advance 2s
bob: take 1 from seat/left wait:0s
advance 500ms
bob: commit
---
shop: committed
ann: prelocked
ann: reads seat/left=10
bob: has 1 from seat/left
bob: committed

