# The last try gets no answer. Nobody has ever held A1.
ann: lock seat/A2
bob: lock seat/A1 seat/A2 wait:1s
hold bob's lock to seat
advance 2s
lose
---
ann: holds seat/A2=free
bob: gives up on seat/A2 unanswered
