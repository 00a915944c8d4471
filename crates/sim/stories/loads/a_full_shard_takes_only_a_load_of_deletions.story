# Full disks refuse a load that adds rows, and take one that frees space.
ann: load seat/A1=old
fill up seat
advance 2s
restore: load seat/A2=saved
cleaner: load seat/A1
resume seat
bob: scan seat
---
ann: committed
verdict: restore rolled back (it had no record)
restore: fails (disk full)
cleaner: committed
bob: reads nothing
