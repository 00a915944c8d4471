# Every replica of the meta group restarts meanwhile, and the bookmark is in its checkpoint.
history 2s
short logs
fay: follow as outbox
advance 10s
pause fay
ann: put seat/A1 ann
ann: commit
bob: put seat/A1 bob
bob: commit
advance 5s
kill meta
restart meta
advance 30s
resume fay
advance 1s
---
ann: committed
bob: committed
fay: is fed seat/A1=ann
fay: is fed seat/A1=bob
