# Ann writes nothing at her primary. It promises Bob that she commits later, and then all its replicas restart and hear nobody.
own machines
ann: lock order/7 account.ann
ann: put account.ann paid
cut ann from seat account meta
advance 20ms
bob: get account.ann
pause meta
kill order
cut order from seat account meta
restart order
advance 1s
ann: commit
advance 3s
heal order
resume meta
advance 5s
cat: get account.ann
---
ann: holds order/7=free account.ann=free
bob: reads account.ann=free
ann: committed
cat: reads account.ann=paid
