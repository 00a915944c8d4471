# seat2 has promised to ignore seat3 while that was away, and no cancellation of that gets through.
own machines
cut seat3
kill seat1
restart seat1
advance 2s
congest seat2 to 256000 behind 3s
advance 3s
hold cancellations of seat2
heal seat3
advance 700ms
leaders seat
---
seat: led by seat1, then seat2, then seat1
