# Bob, Cat and Dee are attempts of one resumer, whose turn was the first. A new leader knows that.
ann: lock seat/A1
ann: detach 10s
bob: resume ann attempt:1
bob: give back
cat: resume ann attempt:3 turn:1
cat: give back
kill seat.leader
advance 2s
dee: resume ann attempt:4 turn:1
dee: give back
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: gave it back
cat: resumed
cat: gave it back
dee: resumed
dee: gave it back

# Eve has it in between. A late copy of their first resume does not hide that.
eve: resume ann
eve: give back
cat: resume ann attempt:5 turn:1
bob: resume ann attempt:0
bob: give back
dee: resume ann attempt:6 turn:1
locks
advance 12s
---
eve: resumed
eve: gave it back
cat: fails (already resumed)
bob: resumed
bob: gave it back
dee: fails (already resumed)
seat/A1: held by ann
verdict: ann rolled back (lease expired)
