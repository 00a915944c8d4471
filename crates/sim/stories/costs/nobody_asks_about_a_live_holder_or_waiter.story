# Their heartbeats name them at the other shards. Only Cat is in anybody's way, and is asked about once.
ann: lock order/7
ann: lock seat/A1 account/ann
cat: lock order/8
cat: lock seat/B1
bob: begin lease:2s
bob: lock order/9
count watches at order
bob: lock seat/B1
advance 30s
count watches at order under 2
---
ann: holds order/7=free
ann: holds seat/A1=free account/ann=free
cat: holds order/8=free
cat: holds seat/B1=free
bob: holds order/9=free
order: under 2 watches
