regions 70ms 70ms 70ms led:z0,z1 clients:z1
advance 3s
cut z0
advance 5s
heal z0
advance 4s
zones
---
seat z0, account z0, order z0, meta z0
