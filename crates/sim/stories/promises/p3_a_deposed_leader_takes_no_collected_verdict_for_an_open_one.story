# Ann commits, and Bob's snapshot is above that. The old leader sleeps on her prewrite, while its successor applies
# the verdict and the primary collects it.
history 1s
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeResolve
ann: commit
kill ann
bob: get seat/A2
suspend seat1 &
bob: get seat/A1 &
advance 1ms
suspend bob &
cut seat1 from seat2 seat3 meta
cut order from seat1
advance 60s
---
ann: holds order/7=free
ann: stops
bob: reads seat/A2=free

# The primary now knows nothing of her. Under the old ceiling that would read as "not committed yet".
heal order
resume seat1
resume bob
advance 2s
---
bob: fails (too old)
