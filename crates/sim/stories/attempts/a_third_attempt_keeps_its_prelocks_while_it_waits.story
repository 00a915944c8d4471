# She only reads A1, and must wait for A2.
bob: lock seat/A2
ann: begin attempt:2 serializable
ann: prelock seat/A1
ann: get seat/A1
ann: lock seat/A2
cat: lock seat/A1 wait:0s
bob: rollback
ann: put seat/A2 ann
ann: commit
cat: rollback
---
bob: holds seat/A2=free
ann: prelocked
ann: reads seat/A1=free
cat: seat/A1 is locked
ann: holds seat/A2=free
bob: rolled back
ann: committed
cat: rolled back

# She lets go if her wait would close a cycle.
bob: lock order/7
ann: begin attempt:3 serializable
ann: prelock seat/A1
bob: lock seat/A1
ann: lock order/7
advance 1s
bob: rollback
---
bob: holds order/7=free
ann: prelocked
bob: holds seat/A1=free
ann: holds order/7=free
bob: rolled back
