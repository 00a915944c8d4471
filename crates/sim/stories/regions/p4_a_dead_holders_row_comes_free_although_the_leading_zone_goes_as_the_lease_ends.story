regions 12ms 70ms 70ms led:z0,z1 clients:z1
advance 3s
ann: begin lease:5s
ann: lock account/ann
advance 200ms
ann: lock seat/A1
ann: put seat/A1 ann
advance 200ms
bob: lock seat/A1
pause ann &
advance 4600ms
cut z0 &
advance 2400ms
---
ann: holds account/ann=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free

resume ann
ann: commit
advance 2s
---
ann: rolled back (lease expired)
