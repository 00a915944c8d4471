# seat1 has promised to ignore seat3 while that was away. Its word to the meta group that this is over waits behind its work.
own machines
cut seat3
advance 1500ms
congest seat1 to 16000 behind 3s
advance 3s
heal seat3
advance 700ms
leaders seat
---
seat: led by seat1, then seat2
