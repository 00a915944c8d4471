# The repair waits for a leader of the seats, and that needs seat2 to hear seat3 again. Later receipts are good.
cut seat3
advance 2s
wipe meta1
wipe meta2
restart meta1
restart meta2
power off seat1
heal seat3
advance 3s
accept risk at meta1
accept risk at meta2
advance 3s
ann: put seat/A1 ann
ann: commit
advance 1s
power off seat2
restart seat2
advance 2s
bob: get seat/A1
advance 1s
---
ann: committed
bob: reads seat/A1=ann
