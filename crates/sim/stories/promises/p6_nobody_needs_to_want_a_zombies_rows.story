# Ann's machine is suspended, so her clock shows that no time has passed. Her primary decides unasked.
ann: lock seat/A1
ann: put seat/A1 ann
suspend ann
advance 13s
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)

resume ann &
ann: commit
bob: get seat/A1
---
ann: rolled back (lease expired)
bob: reads seat/A1=free
