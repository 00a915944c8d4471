# The leader reaches both followers only through seat2, which is out of the group. Its own links come back, but not for long.
add spare
drain seat2
await seat1 the voters are [1, 3, 13] and
cut meta from seat spare1 account order &
cut seat1 from seat3 spare1 &
advance 1s
heal meta
advance 2s
5 times: heal seat1 &; advance 200ms; cut seat1 from seat3 spare1 &; advance 1s
leaders seat
---
seat: led by seat1
