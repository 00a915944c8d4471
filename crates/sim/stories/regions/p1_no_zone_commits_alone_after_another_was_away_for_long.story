# The first zone is away past its time, and returns. At once the last one is cut off, with the buyer.
regions 12ms 70ms 70ms led:z0,z1 clients:z2
dead after 2s
advance 2s
cut z0
advance 15s
replicas seat
replicas account
replicas order
replicas meta
zones
---
seat: in z0 z1 z2
account: in z0 z1 z2
order: in z0 z1 z2
meta: in z0 z1 z2
seat z1, account z1, order z1, meta z1

heal z0
cut z2
advance 10s
zones
---
seat z0, account z0, order z0, meta z0
