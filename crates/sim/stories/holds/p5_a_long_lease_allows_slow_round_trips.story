# Every round trip takes 2.4 s, which is less than a fifth of the lease.
ann: begin lease:30s
hold replies to ann
ann: lock seat/A1 &
4 times: advance 2400ms; deliver &; hold replies to ann &
ann: put seat/A1 ann
20 times: advance 2400ms; deliver &; hold replies to ann &
ann: detach 60s &
advance 2400ms
deliver &
hold replies to ann &
advance 2400ms
deliver
---
ann: holds seat/A1=free
ann: detached

bob: begin
hold replies to bob
bob: resume ann &
advance 2400ms
deliver &
hold replies to bob &
advance 2400ms
deliver
bob: commit
---
bob: resumed
bob: committed
