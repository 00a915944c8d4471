# Bob's turn ends with his lease, and then the first attempt of his resume arrives.
ann: begin lease:2s
ann: lock seat/A1
ann: detach 15m
bob: resume ann attempt:1
pause bob
advance 4s
cat: resume ann attempt:0
resume bob
bob: rollback
advance 1s
dee: lock seat/A1 wait:0s
---
ann: holds seat/A1=free
ann: detached
bob: resumed
verdict: bob rolled back (lease expired)
cat: fails (already resumed)
bob: rolled back
dee: holds seat/A1=free

