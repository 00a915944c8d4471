# Ann is paused. Both her shards refuse new work from then on, but not the first who waits for her rows.
ann: lock order/7 seat/A1
pause ann
overload order
overload seat
advance 100ms
bob: lock order/7 seat/A1
advance 200ms
cy: lock seat/A1
dan: lock seat/B2
advance 5s
---
ann: holds order/7=free seat/A1=free
cy: fails (overloaded)
dan: fails (overloaded)
verdict: ann rolled back (lease expired)
bob: holds order/7=free seat/A1=free
