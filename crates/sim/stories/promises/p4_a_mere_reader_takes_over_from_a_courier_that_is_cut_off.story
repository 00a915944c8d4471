# Bob has been relaying the seat's questions about Ann, and loses his way to her primary. Nobody else waits.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
cut order from seat account meta
advance 8s
cat: get seat/A9
kill ann
advance 3s
cut order from seat account meta bob
advance 3s
---
ann: holds order/7=free
ann: holds seat/A1=free
cat: reads seat/A9=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
