# That disk may have run on another machine since, which has its marker still.
ann: get seat/A1
ann: commit
wipe meta2
replace meta3
restart meta2
restart meta3
advance 2s
accept risk at meta2
advance 3s
ann: get seat/A1
---
ann: reads seat/A1=free
ann: committed
ann: fails (incompatible)

