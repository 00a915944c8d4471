# Cat wants any two free seats, and waits for nobody.
ann: lock seat/A1
bob: put seat/A2 bob
bob: commit
cat: take 2 of seat/A1=free seat/A2=free seat/A3=free seat/A4=free seat/A5=free
---
ann: holds seat/A1=free
bob: committed
cat: holds seat/A3=free seat/A4=free
