# The leader can send only to seat2, and hears only seat3. That is enough for a majority, so it must be enough for Ann.
deafen seat1 from seat2
mute seat1 from seat3
cut ann from seat1 seat2
advance 1s
ann: lock seat/A1
advance 1s
---
ann: holds seat/A1=free
