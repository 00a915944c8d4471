# seat2 has promised to ignore seat3 while that was away. Its word to the meta group that this is over waits behind its work.
own machines
cut seat3
kill seat1
restart seat1
advance 2s
congest seat2 to 256000 behind 3s
advance 3s
heal seat3
advance 700ms
leaders seat
---
seat: led by seat1, then seat2, then seat1
