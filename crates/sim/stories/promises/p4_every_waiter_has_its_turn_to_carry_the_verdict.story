# Of all those in line only Eve reaches both shards, and she is neither among the first nor among the last.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1
dan: lock seat/A1
eve: lock seat/A1
fay: lock seat/A1
gus: lock seat/A1
hal: lock seat/A1
cut order from seat account meta bob cat dan fay gus hal
kill ann
advance 6s
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
