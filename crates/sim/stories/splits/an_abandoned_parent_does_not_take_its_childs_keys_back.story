# Both shards start empty, and the parent's log knows of no split. It must log that again before it serves.
split box
advance 1s
wipe seat
restart seat
advance 3s
accept risk at seat1
accept risk at seat2
accept risk at seat3
advance 2s
abandon seat
abandon box
advance 5s
reopen seat
reopen box
rows seat
rows box
---
seat: nothing
box: nothing
