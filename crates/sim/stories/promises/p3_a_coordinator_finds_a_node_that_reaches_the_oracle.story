# The only node that Ann can reach has no way to the oracle, and she comes to suspect all the others.
cut seat1 from meta
cut ann from seat2 seat3 account order meta
ann: scan
advance 15s
---
ann: fails (unavailable)

# Once she can reach them she tries them again, although that node still answers her probes.
heal ann
ann: scan
advance 4s
---
ann: reads nothing
