# The leader is heard until just before it resigns. Its last heartbeats have said that it hears nobody.
deafen seat1 from seat2 seat3 &
advance 255ms
mute seat1 from seat2 seat3 &
watch seat for 1s gaps under 230ms
---
seat: leaderless for under 230ms
