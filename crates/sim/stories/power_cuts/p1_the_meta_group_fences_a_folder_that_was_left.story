# Only seat1 and the meta group know that seat2 has run elsewhere.
cut seat3
advance 2s
move seat2
restart seat2
advance 1500ms
ann: put seat/A1 ann
ann: commit
advance 1s
kill seat1
move back seat2
restart seat2
heal seat3
advance 2s
status seat
bob: get seat/A1
restart seat1
advance 3s
---
ann: committed
seat1 is down, seat2 is not yet a member, seat3 is a member
bob: reads seat/A1=ann
