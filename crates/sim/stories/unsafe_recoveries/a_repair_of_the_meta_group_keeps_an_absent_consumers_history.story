# The good disk has Ann's bookmark from long before she was paused.
history 3s
own machines
ann: follow as outbox
advance 1s
kill meta3
advance 30s
pause ann
cat: put order/7 cat
cat: commit
wipe meta1
wipe meta2
restart meta1
restart meta2
restart meta3
advance 2s
accept risk at meta1
advance 40s
resume ann
advance 2s
---
cat: committed
ann: is fed order/7=cat
