# Fay reaches only a leader that has been replaced. It must not tell her that it has no commits up to now.
fay: follow
advance 200ms
cut fay from order2 order3 &
suspend order1 &
cut order1 from order2 order3 ann
advance 400ms
ann: put order/7 ann
ann: commit
advance 1s
resume order1
advance 200ms
---
ann: committed

heal fay
advance 3s
---
fay: is fed order/7=ann
