shop: put seat/left 10
shop: commit
ann: begin attempt:2
ann: insist on seat/left
ann: take 4 from seat/left
bob: take 6 from seat/left wait:0s
bob: take 1 from seat/left
---
shop: committed
ann: prelocked
ann: has 4 from seat/left
bob: has 6 from seat/left
bob: fails (insufficient)

