# Only coordinators reach Ann's primary. Bob reads past her vote, and her commit lands above his snapshot.
ann: lock order/7
ann: lock seat.a
cut order from seat account meta
advance 1s
bob: get seat.a
advance 2s
ann: put seat.a ann
ann: commit
advance 1s
bob: get seat.a seat.b
cat: get seat.a
---
ann: holds order/7=free
ann: holds seat.a=free
bob: reads seat.a=free
ann: committed
bob: reads seat.a=free seat.b=free
cat: reads seat.a=ann
