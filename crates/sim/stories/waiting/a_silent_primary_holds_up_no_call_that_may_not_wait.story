# Nobody can tell whether Ann is still open, so her seat counts as held.
ann: lock order/7
ann: lock seat/A1
pause order
bob: lock seat/A1 wait:0s &
cat: take 1 of seat/A1 seat/A2 &
advance 300ms
---
ann: holds order/7=free
ann: holds seat/A1=free
bob: seat/A1 is locked
cat: holds seat/A2=free

# Nor does the oracle.
resume order
pause meta
cat: take 1 of seat/A1 seat/A3 &
advance 300ms
---
cat: holds seat/A3=free
