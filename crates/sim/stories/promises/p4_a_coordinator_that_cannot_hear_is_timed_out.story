# Ann's heartbeats keep arriving, but echo a reading that grows old.
ann: lock seat/A1
bob: lock seat/A1
deafen ann
advance 7s
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
