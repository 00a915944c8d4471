# Bob has been relaying the seat's questions about Ann, and loses his way to her primary just before her lease ends.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
cut order from seat account meta
advance 8s
cat: lock seat/A1
kill ann
advance 3s
cut order from seat account meta bob
advance 3s
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
