# The leaders of seat and account begin with different witnesses, so one of them has the slow one.
slow network of meta2
advance 3s
2 times: ann: lock seat/A1; ann: rollback; bob: lock account/bob; bob: rollback
measure under 10 ann: lock seat/A1
measure under 10 bob: lock account/bob
---
ann: holds seat/A1=free
ann: rolled back
bob: holds account/bob=free
bob: rolled back
ann: holds seat/A1=free
ann: rolled back
bob: holds account/bob=free
bob: rolled back
ann: holds seat/A1=free
3 round trips, 2 messages, and under 10 between nodes
bob: holds account/bob=free
3 round trips, 2 messages, and under 10 between nodes

