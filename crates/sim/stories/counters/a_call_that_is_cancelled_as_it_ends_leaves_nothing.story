# Ann's lock would have turned her add into a write. Bob can take from the row, and both changes count.
dee: put account/left 5
dee: commit
dee: follow
ann: lock seat/A1
ann: add 80 to account/left
ann: cancel at answer
ann: lock account/left
bob: take 2 from account/left wait:1s
bob: commit
ann: commit
advance 1s
---
dee: committed
dee: is fed account/left=5
ann: holds seat/A1=free
bob: has 2 from account/left
bob: committed
dee: is fed account/left=3
ann: committed
dee: is fed account/left=83

# Cat's take would have written the row that she holds.
cat: lock account/left
cat: put order/7 cat
cat: cancel at answer
cat: take 3 from account/left
cat: commit
advance 1s
---
cat: holds account/left=83
cat: committed
dee: is fed order/7=cat
