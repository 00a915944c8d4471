# Two of the seats' machines are given up. They come back unharmed while the third is down, and no other node has been running.
replace seat2
replace seat3
restart seat2
restart seat3
advance 2s
accept risk at seat2
advance 3s
ann: put seat/A1 ann
ann: commit
---
ann: committed

kill seat1
move back seat2
move back seat3
kill meta
kill order
kill account
restart seat2
restart seat3
advance 2s
restart meta
bob: get seat/A1
advance 11s
---
bob: fails (unavailable)

restart seat1
restart order
restart account
advance 2s
accept risk at seat2
advance 3s
cat: get seat/A1
---
cat: reads seat/A1=ann

