# What Ann and Bob have read may be gone. They had no record yet, and write only to an unharmed shard.
ann: get seat/A1
bob: get seat/A1
wipe seat1
wipe seat2
restart seat1
restart seat2
advance 2s
accept risk at seat1
advance 3s
ann: put order/7 ann
ann: commit
bob: lock order/8
---
ann: reads seat/A1=free
bob: reads seat/A1=free
ann: fails (too old)
verdict: bob rolled back (it had no record)
bob: fails (too old)
