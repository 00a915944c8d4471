# The word that Bob stands in line is lost. He learns it from a check, and gives up when his wait is over.
ann: lock seat/A1
bob: get seat/A2
hold replies to bob
bob: lock seat/A1 wait:1s
lose
advance 1200ms
---
ann: holds seat/A1=free
bob: reads seat/A2=free
bob: fails (lock timeout)
