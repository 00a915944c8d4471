ann: lock seat/A1
ann: detach 30s
bob: get seat/B1
hold replies to bob
bob: resume ann
advance 200ms
lose
advance 2s
---
ann: holds seat/A1=free
ann: detached
bob: reads seat/B1=free
bob: resumed
