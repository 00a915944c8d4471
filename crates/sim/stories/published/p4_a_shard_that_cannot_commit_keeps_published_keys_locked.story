# A new leader needs the oracle first. Only the published key waits for that, and a restart does not forget its deletion.
short logs
ann: lock order/7
ann: lock seat/A1 seat/A2
ann: detach 3s seat/A1=ann
bob: lock order/8
bob: lock seat/A1=free
cat: lock order/9
cat: lock seat/A2=free
pause meta
kill seat.leader
advance 4s
---
ann: holds order/7=free
ann: holds seat/A1=free seat/A2=free
ann: detached
bob: holds order/8=free
cat: holds order/9=free
verdict: ann rolled back (lease expired)
cat: holds seat/A2=free

restart seat.leader
advance 2s
kill seat
restart seat
advance 3s
---

resume meta
advance 3s
---
bob: holds seat/A1=free
