# Bob's answer is lost, and the first group has come free by the time he asks the next leader.
ann: lock seat/1
bob: lock account/bob
hold replies to bob
bob: first of seat/1 seat/2 or seat/2 seat/3
ann: rollback
lose
kill seat1
advance 2s
locks
---
ann: holds seat/1=free
bob: holds account/bob=free
ann: rolled back
bob: holds group 1: seat/2=free seat/3=free
seat/2: held by bob
seat/3: held by bob
account/bob: held by bob
