# Neither the shard's leader nor Ann has a link to any meta replica.
ann: begin
cut seat1 from meta
cut ann from meta order account
advance 4s
ann: lock seat/A1
advance 500ms
---
ann: holds seat/A1=free
