old builds
regions 12ms 12ms 12ms
upgrade seat account order meta
advance 5s
lead from z2
advance 10s
replicas seat
---
seat: in z1 z0 z2

finalize
advance 1s
lead from z2
advance 10s
replicas seat
zones
---
seat: in z2 z1 z0
seat z2, account z2, order z2, meta z2
