# Only Ann knows where her second lock took her. She reaches her primary all the time, and the cut outlasts any pin.
history 3s
own machines
ann: begin lease:5s
ann: lock seat/A1
cat: put account/ann 1
cat: put account/price 10
cat: commit
ann: lock account/ann
cut ann from meta
cat: put account/price 20
cat: commit
advance 12m
heal ann
advance 3s
ann: get account/price
---
ann: holds seat/A1=free
cat: committed
ann: holds account/ann=1
cat: committed
ann: reads account/price=10
