# Ann's last heartbeats arrive just before her lease ends, long after she has died.
ann: lock seat/A1
bob: lock seat/A1
hold ann's heartbeat to seat
advance 1500ms
power off ann
advance 3s
deliver
advance 3800ms
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
