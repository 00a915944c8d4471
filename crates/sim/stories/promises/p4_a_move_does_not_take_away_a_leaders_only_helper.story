# seat2 is out of the group, but the map still lists it, and the leader reaches both followers only through it.
add spare
drain seat2
await seat1 the voters are [1, 3, 13] and
cut meta from seat spare1 account order &
cut seat1 from seat3 spare1 &
advance 1s
heal meta
advance 5s
leaders seat
---
seat: led by seat1

# The move ends once the links are back.
heal seat1 &
await seat2 has moved to another node
---
