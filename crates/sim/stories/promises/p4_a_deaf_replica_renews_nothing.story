# Ann reaches only a replica that can still send to its peers, but hears neither. None of her calls would get through.
ann: lock seat/A1
bob: lock seat/A1
advance 2s
deafen seat3 from seat1 seat2
cut ann from seat1 seat2
advance 6500ms
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
