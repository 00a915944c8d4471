# Cat's read is known only to a leader that dies. Its successor commits nothing until the oracle answers.
ann: lock seat/A1
cat: get seat/A1
kill meta
kill seat.leader
advance 1s
ann: put seat/A1 ann
ann: commit
---
ann: holds seat/A1=free
cat: reads seat/A1=free

# Ann began before that read, and her commit lands above it.
restart meta
advance 1s
cat: get seat/A1
---
ann: committed
cat: reads seat/A1=free
