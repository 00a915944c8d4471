# Ann reaches only seat3, whose replica then moves to spare1. She hears of that, but her first requests for the map are lost.
add spare
ann: begin lease:2s
ann: lock seat/A1
cut ann from seat1 seat2 account order meta
hold ann's map to meta
drain seat3
await seat3 moved to another node
advance 1100ms
lose
advance 5s
ann: commit
advance 1s
---
ann: holds seat/A1=free
ann: committed
