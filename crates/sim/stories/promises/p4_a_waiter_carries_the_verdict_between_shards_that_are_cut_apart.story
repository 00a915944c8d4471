# Each shard keeps its majority, and only coordinators reach both.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
cut seat from order account
advance 2s
kill ann
advance 6s
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free

# A live holder keeps its row.
cat: lock order/8
cat: lock seat.b
dan: lock seat.b
advance 12s
---
cat: holds order/8=free
cat: holds seat.b=free

# It dies as it commits, so only its primary has the row's value.
cat: put seat.b cat
hold cat's resolve to seat
cat: commit
kill cat
lose
advance 2s
---
cat: committed
dan: holds seat.b=cat
