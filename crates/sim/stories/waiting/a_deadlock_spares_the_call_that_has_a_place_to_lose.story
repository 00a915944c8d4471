# Dee is the youngest. If she failed she would go to the back of the line, and meet the next holder in the same way.
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1
dee: lock account/shop
dee: lock seat/A1
ann: lock account/shop
---
ann: holds seat/A1=free
dee: holds account/shop=free
ann: fails (deadlock)
