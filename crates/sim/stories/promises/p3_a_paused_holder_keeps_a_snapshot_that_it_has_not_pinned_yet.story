# Ann's second lock moves her start timestamp, which only she knows.
history 3s
ann: begin lease:60s
ann: lock seat/A1
cat: put account/ann 1
cat: put account/price 10
cat: commit
ann: lock account/ann
pause ann
cat: put account/price 20
cat: commit
advance 50s
resume ann
ann: get account/price
---
ann: holds seat/A1=free
cat: committed
ann: holds account/ann=1
cat: committed
ann: reads account/price=10
