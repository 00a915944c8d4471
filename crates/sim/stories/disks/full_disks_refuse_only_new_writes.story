# Ann is paying and Bob has a basket when two of the seats' three disks fill.
zed: put seat/old zed
zed: put seat/older zed
zed: commit
ann: begin lease:2s
ann: lock seat/A1=free account.ann
bob: lock seat/B1=free
bob: detach 60s
fill up seat1
fill up seat2
advance 8s
---
zed: committed
ann: holds seat/A1=free account.ann=free
bob: holds seat/B1=free
bob: detached

# A new buyer hears of it before she pays. No other way adds a row either.
cat: lock seat/C1=free
dan: put seat/D1 dan
dan: commit
eve: lock account.eve
eve: put seat/E1 eve
eve: commit
fay: lock account.fay
fay: lock seat.fay
fay: put seat.fay fay
fay: commit
gus: lock seat/old
gus: detach 60s
---
cat: fails (disk full)
verdict: dan rolled back (it had no record)
dan: fails (disk full)
eve: holds account.eve=free
eve: fails (disk full)
fay: holds account.fay=free
fay: holds seat.fay=free
fay: fails (disk full)
gus: holds seat/old=zed
gus: fails (disk full)

# Reads, deletions, other shards and those who had begun go on.
hal: delete seat/old
hal: commit
ian: lock seat/older
ian: delete seat/older
ian: put account.ian ian
ian: commit
ann: put seat/A1 ann
ann: commit
hook: resume bob
hook: put seat/B1 bob
hook: commit
joe: scan seat
---
hal: committed
ian: holds seat/older=zed
ian: committed
ann: committed
hook: resumed
hook: committed
joe: reads seat/A1=ann seat/B1=bob

# Room on one of the two is enough.
resume seat2
advance 2s
cat: lock seat/C1=free
cat: put seat/C1 cat
cat: commit
---
cat: holds seat/C1=free
cat: committed
