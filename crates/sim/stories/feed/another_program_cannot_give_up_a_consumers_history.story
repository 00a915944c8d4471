# It has a certificate with the same limits, and has chosen her name by mistake.
history 2s
fay: follow as outbox
advance 10s
pause fay
ann: put seat/A1 ann
ann: commit
advance 5s
bob: put seat/A1 bob
bob: commit
advance 5s
cat: put seat/A1 cat
cat: commit
advance 1s
acknowledge outbox as another
advance 30s
resume fay
advance 1s
---
ann: committed
bob: committed
cat: committed
fay: is fed seat/A1=ann
fay: is fed seat/A1=bob
fay: is fed seat/A1=cat
