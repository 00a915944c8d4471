# The basket has taken all four tickets. Its webhook buys two, and the counter's shard has not heard.
dee: put account/left 4
dee: commit
ann: lock order/7
ann: take 4 from account/left
ann: detach 5m
bob: resume ann
bob: add 2 to account/left
hold bob's resolve to account
bob: commit
cat: take 3 from account/left
cat: take 2 from account/left
deliver
---
dee: committed
ann: holds order/7=free
ann: has 4 from account/left
ann: detached
bob: resumed
bob: committed
cat: fails (insufficient)
cat: has 2 from account/left
