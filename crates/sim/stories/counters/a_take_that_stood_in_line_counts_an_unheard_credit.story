# Ann has added five to the two tickets, and the counter's shard has not heard. Two are enough for Cat and for Dan as each joins the line.
dee: put account/left 2
dee: commit
ann: lock order/7
ann: add 5 to account/left
hold ann's resolve to account
hold messages of account
ann: commit
bob: lock account/left
cat: take 2 from account/left
dan: take 2 from account/left
bob: cancel
deliver
---
dee: committed
ann: holds order/7=free
ann: committed
cat: has 2 from account/left
dan: has 2 from account/left
