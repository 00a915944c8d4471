# Nor is he told that the hold has expired, which would have him refund the card.
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 5m
bob: resume ann
pause bob
advance 7s
cat: resume ann
pause cat
advance 7s
dee: resume ann
resume bob
resume cat
bob: commit
cat: rollback
dee: commit
---
ann: holds seat/A1=free
ann: detached
bob: resumed
verdict: bob rolled back (lease expired)
cat: resumed
verdict: cat rolled back (lease expired)
dee: resumed
bob: is told to resume again
cat: fails (already resumed)
dee: committed
