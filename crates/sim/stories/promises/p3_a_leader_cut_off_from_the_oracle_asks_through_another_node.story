# A first lock needs a timestamp, and its shard's leader has no link to any meta replica.
cut seat1 from meta
advance 4s
ann: lock seat/A1
advance 500ms
---
ann: holds seat/A1=free
