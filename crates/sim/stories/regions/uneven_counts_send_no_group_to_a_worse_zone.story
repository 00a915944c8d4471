# One node of z1 inherits three shards, and their other follower leads none.
regions 2ms 2ms 2ms led:z0,z1
power off account2
advance 3s
split box
await end of split
split balcony
await end of split
stop seat1
advance 30s
leaders seat
leaders box
leaders balcony
---
seat: led by seat1, then seat2
box: led by seat1, then seat2
balcony: led by seat1, then seat2

