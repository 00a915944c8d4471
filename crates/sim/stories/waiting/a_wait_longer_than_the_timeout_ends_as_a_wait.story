# Bob's last try gets time of its own, although the 10 s that a shard has for an answer are long over.
ann: lock seat/A1
bob: lock seat/A1 wait:20s
advance 21s
---
ann: holds seat/A1=free
bob: fails (lock timeout)

