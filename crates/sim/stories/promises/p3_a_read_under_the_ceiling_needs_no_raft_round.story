# A round trip takes 1 ms. The first read of an idle shard logs a ceiling.
ann: get seat/A1
advance 3s
cut seat1 from seat2 seat3 &
---
ann: reads seat/A1=free

# A read at a known timestamp takes one round trip, and a seat map with its timestamp takes two.
ann: get seat/A2 &
advance 1ms
---
ann: reads seat/A2=free

heal seat1
bob: get seat/A1
cut seat1 from seat2 seat3 &
bob: begin &
bob: scan seat &
advance 2ms
---
bob: reads seat/A1=free
bob: reads nothing

# Once nobody reads, no ceiling is logged.
heal seat1
advance 10s
count entries at seat
advance 30s
count entries at seat under 1
---
seat: under 1 entries
