ann: lock seat/A1
ann: detach 30s
bob: resume ann
bob: detach 30s
17 times: bob: resume bob; bob: detach 30s
cat: resume ann
dan: extend ann 30s
op: abort bob
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
bob: resumed
bob: detached
cat: fails (replaced)
dan: fails (replaced)
op: learns that it rolled back (aborted)
