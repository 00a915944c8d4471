# Ann's lease runs out while the shard has no leader to say so. She wakes before there is one.
ann: lock seat/A1
ann: put seat/A1 ann
suspend ann
kill seat1
cut seat2 from seat3
advance 13s
resume ann
ann: commit
advance 2s
---
ann: holds seat/A1=free

heal seat2
advance 2s
---
verdict: ann rolled back (lease expired)
ann: rolled back (lease expired)
