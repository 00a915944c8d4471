regions 70ms 12ms 70ms led:z0,z2 clients:z2
advance 3s
ann: lock seat/A1
ann: put seat/A1 ann
advance 1s
cut z0
advance 1s
zones
---
ann: holds seat/A1=free
seat z2, account z2, order z2, meta z2

advance 10s
ann: commit
advance 1s
---
ann: committed

# Only after a minute is the operator told.
advance 55s
zones
---
seat z2 (misplaced), account z2 (misplaced), order z2 (misplaced), meta z2 (misplaced)

heal z0
advance 4s
zones
leaders seat
leaders meta
rows seat
---
seat z0, account z0, order z0, meta z0
seat: led by seat1, then seat3, then seat1
meta: led by meta1, then meta3, then meta1
seat: seat/A1=ann
