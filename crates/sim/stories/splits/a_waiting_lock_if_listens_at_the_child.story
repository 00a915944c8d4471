# Ann waits for a seat, and expects a free wallet. That moves, and is then written.
bob: lock seat/A1
cat: lock wallet/ann
ann: lock seat/A1 wallet/ann=free
split wallet
cat: put wallet/ann cat
cat: commit
---
bob: holds seat/A1=free
cat: holds wallet/ann=free
ann: wallet/ann is not as expected
cat: committed
