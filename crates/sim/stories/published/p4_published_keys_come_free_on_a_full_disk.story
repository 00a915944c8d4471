# Even the reserve has gone.
ann: lock order/7
ann: detach 3s seat/A1=ann
dee: lock order/8
dee: put seat/B1 sold
dee: detach 1m seat/B1=held
bob: lock seat/A1
fill up seat
advance 500ms
cat: lock order/9
cat: detach 1m seat/C1=cat
eve: resume dee
eve: commit
---
ann: holds order/7=free
ann: detached
dee: holds order/8=free
dee: detached
cat: holds order/9=free
cat: fails (disk full)
eve: resumed
eve: committed

use up seat
advance 2500ms
rows seat
---
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
seat: seat/B1=sold
