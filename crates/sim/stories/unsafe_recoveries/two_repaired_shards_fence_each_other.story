# Neither serves before the other has answered, and the oracle waits for both.
ann: put seat/A1 ann
ann: put order/7 ann
ann: commit
advance 1s
wipe seat1
wipe seat2
restart seat1
restart seat2
wipe order1
wipe order2
wipe meta1
wipe meta2
restart order1
restart order2
restart meta1
restart meta2
advance 2s
accept risk at seat1
accept risk at order1
accept risk at meta1
advance 4s
bob: lock seat/A1 order/7
---
ann: committed
bob: holds seat/A1=ann order/7=ann
