regions 12ms 70ms 70ms led:z0,z1 clients:z1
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
seat: in z1 z2 z2
account: in z1 z2 z2
order: in z1 z2 z2
meta: in z1 z2 z2
seat z1, account z1, order z1, meta z1

heal z0
advance 20s
replicas seat
replicas meta
zones
---
seat: in z0 z1 z2
meta: in z0 z1 z2
seat z0, account z0, order z0, meta z0
