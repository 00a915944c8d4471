# The oracle's leader is paused, replaced and woken, again and again. Each reader sees the last commit.
3 times: pause meta.leader; advance 1s; ann: put seat/A1 ann; ann: commit; advance 1s; resume meta.leader &; bob: begin &; bob: get seat/A1; advance 1s; ann: delete seat/A1; ann: commit
---
ann: committed
bob: reads seat/A1=ann
ann: committed [2 times]
bob: reads seat/A1=ann
ann: committed [2 times]
bob: reads seat/A1=ann
ann: committed
