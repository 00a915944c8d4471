# Ann's add is prewritten, and may land below each of Bob's. The feed pushes it past them all at once.
fay: follow
ann: begin lease:60s
ann: lock order/7
ann: add 100 to account/sold
ann: stop at BeforeCommit
ann: commit
pause fay
12 times: bob: add 1 to account/sold; bob: commit
resume fay &
advance 80ms
---
ann: holds order/7=free
ann: stops
bob: committed [12 times]
fay: is fed account/sold=1
fay: is fed account/sold=2
fay: is fed account/sold=3
fay: is fed account/sold=4
fay: is fed account/sold=5
fay: is fed account/sold=6
fay: is fed account/sold=7
fay: is fed account/sold=8
fay: is fed account/sold=9
fay: is fed account/sold=10
fay: is fed account/sold=11
fay: is fed account/sold=12
