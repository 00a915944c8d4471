# Ann renews her lease as she wakes, but her first pins are lost.
history 20s
own machines
ann: begin lease:2m
ann: lock seat/A1
cat: put account/ann 1
cat: put account/price 10
cat: commit
ann: lock account/ann
pause ann
cat: put account/price 20
cat: commit
advance 1m
hold ann's pin to meta
resume ann
advance 6s
lose
advance 30s
ann: get account/price
---
ann: holds seat/A1=free
cat: committed
ann: holds account/ann=1
cat: committed
ann: reads account/price=10
