# An operator's abort tells every shard, the primary too. Ann asks there before a heartbeat has brought the verdict.
ann: lock seat/A1
bob: abort ann
bob: announce ann to seat
ann: lock seat/A2
---
ann: holds seat/A1=free
bob: learns that it rolled back (aborted)
bob: hears Done
ann: rolled back (aborted)
