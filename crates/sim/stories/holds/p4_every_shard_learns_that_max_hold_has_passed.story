# She takes her ticket just in time, and then says no more. Nobody asks for it until 2 s after her end.
cat: put account/left 1
cat: commit
ann: begin hold:6s
ann: lock seat/A1
advance 5800ms
ann: take 1 from account/left
ann: lock order/7
kill ann
advance 2200ms
bob: held order
bob: take 1 from account/left
---
cat: committed
ann: holds seat/A1=free
ann: has 1 from account/left
ann: holds order/7=free
verdict: ann rolled back (held too long)
bob: sees held: []
bob: has 1 from account/left
