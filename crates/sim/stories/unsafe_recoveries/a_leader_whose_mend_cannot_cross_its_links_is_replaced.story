# The row is too large for the leader's links, and nothing else that crosses them is.
ann: put seat/A1 a page
ann: commit
ann: put seat/A1 ann
ann: commit
advance 1s
lose large packets of seat1
damage seat/A1 on seat1
bob: get seat/A1
advance 1500ms
leaders seat
---
ann: committed [2 times]
bob: reads seat/A1=ann
seat: led by seat1, then seat2
