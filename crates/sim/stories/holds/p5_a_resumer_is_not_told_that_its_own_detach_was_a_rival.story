# Bob gives up a detach that his primary has accepted. Nobody else has resumed the hold.
ann: lock seat/A1
ann: detach 10s
bob: resume ann
hold bob's detach to seat
bob: detach 10s
deliver &
bob: cancel
advance 200ms
bob: rollback
locks
advance 12s
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: fails (detached)
seat/A1: held by ann
verdict: ann rolled back (lease expired)
