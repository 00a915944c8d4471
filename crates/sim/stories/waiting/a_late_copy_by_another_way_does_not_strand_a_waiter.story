# Bob's first request is stuck on its way to the leader. He asks again through a follower, and joins the line.
ann: begin lease:1m
ann: lock seat/A1
hold bob's lock to seat
bob: lock seat/A1
let through
cut bob from seat1
advance 600ms
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 1 waiting: bob

# The first arrives after all, so the leader answers by the way that he has left. He finds that out, and asks again.
deliver first
advance 10ms
ann: commit
advance 600ms
---
ann: committed
bob: holds seat/A1=free
