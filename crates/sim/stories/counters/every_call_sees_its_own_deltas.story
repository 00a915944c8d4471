bob: put account/left 5
bob: put account/debt -8
bob: commit
ann: take 2 from account/left
ann: lock account/left=5
ann: take 1 of account/left=5
ann: lock account/left=3
---
bob: committed
ann: has 2 from account/left
ann: account/left is not as expected
ann: holds nothing
ann: holds account/left=3

# A row that she adds to is not absent, and her credit goes to a debt first.
ann: add 1 to account/new
ann: lock account/new=free
ann: add 10 to account/debt
ann: take 3 from account/debt
ann: take 2 from account/debt
---
ann: account/new is not as expected
ann: fails (insufficient)
ann: has 2 from account/debt
