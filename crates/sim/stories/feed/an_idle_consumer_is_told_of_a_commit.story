# Fay has found nothing, and would not ask again for 400 ms. She hears of each commit well before that.
fay: follow
advance 1s
ann: put seat/A1 ann
ann: commit
advance 50ms
---
ann: committed
fay: is fed seat/A1=ann

advance 150ms
bob: put order/7 bob
bob: commit
advance 50ms
---
bob: committed
fay: is fed order/7=bob
