# Each step expires only a few leases, and the log's rounds are slow. The steps do not wait for them.
small slices
ann: lock seat/A1
4000 fans: lock seat/A1
advance 2s
slow network of seat
kill fans
advance 5500ms
---
ann: holds seat/A1=free
verdict: fans rolled back (lease expired) [4000 times]
