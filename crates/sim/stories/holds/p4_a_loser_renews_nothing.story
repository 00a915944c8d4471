# Her request to resume is held up, and meanwhile her coordinator must not renew what is Bob's.
ann: lock seat/A1
ann: detach 3s
bob: resume ann
kill bob
hold cat's resume to seat
cat: resume ann
advance 5200ms
locks
---
ann: holds seat/A1=free
ann: detached
bob: resumed
verdict: bob rolled back (lease expired)
verdict: ann rolled back (lease expired)
no locks
