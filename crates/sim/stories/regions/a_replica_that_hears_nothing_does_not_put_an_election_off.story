# seat1 asks for pre-votes again and again. Its log is as long as any, so the others grant them, and give it time to win.
regions 70ms 70ms 70ms led:z1,z2
advance 5s
deafen seat1
advance 1s
kill seat2
restart seat2
advance 1s
ann: put seat/A1 ann
ann: commit
advance 2s
---
ann: committed
