ann: lock seat/A1
ann: detach 30s
copy bob's resume to seat
bob: resume ann
let through
bob: detach 30s
deliver
cat: resume ann
cat: resume bob
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: detached
cat: fails (replaced)
cat: resumed
