shop: lock seat/left
shop: put seat/left 10
ann: begin attempt:1
ann: prelock seat/left
bob: begin attempt:1
bob: prelock seat/left
cat: take 1 from seat/left
dan: take 1 from seat/left
shop: commit
---
shop: holds seat/left=free
ann: prelocked
cat: has 1 from seat/left
dan: has 1 from seat/left
shop: committed

# Behind one who waits to lock the counter it cannot pass. So each prelock gets only a moment.
cat: rollback
dan: rollback
shop: put seat/left 20
shop: commit
cat: take 15 from seat/left
advance 1s
---
cat: rolled back
dan: rolled back
bob: prelocked
shop: committed
cat: has 15 from seat/left

