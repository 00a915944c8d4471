# Two of the meta group's machines are replaced. Ann was started before the recovery, and Bob afterwards, with the new name.
ann: get seat/A1
ann: commit
replace meta2
replace meta3
restart meta2
restart meta3
advance 2s
accept risk at meta2
advance 3s
ann: get seat/A1
bob: put seat/A1 bob
bob: commit
---
ann: reads seat/A1=free
ann: committed
ann: fails (incompatible)
bob: committed

# The old machines come back, cut off from every other node, and issue timestamps from before the sale. Bob takes none of them.
kill meta1
move back meta2
move back meta3
cut meta2 from seat order account
cut meta3 from seat order account
restart meta2
restart meta3
advance 2s
bob: get seat/A1
advance 11s
---
bob: fails (unavailable)

