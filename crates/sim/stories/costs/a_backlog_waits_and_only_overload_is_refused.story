# A queue that does not grow refuses nobody, however long it stands.
backlog at seat
advance 10s
ann: lock seat/A1
overload seat
advance 1500ms
bob: lock seat/B1
ann: commit
---
ann: holds seat/A1=free
bob: fails (overloaded)
ann: committed

# Ann has heard what the shard refuses. She forgets that, although she calls it no more.
resume seat
advance 1s
ann: begin
ann: lock seat/A2
---
ann: holds seat/A2=free
