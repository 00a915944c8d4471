# The machine does not boot after all. If seat2 went on by its marker, seat1 would miss that start, and keep the receipt.
shut down seat2
back up seat2
kill seat2
cut seat1
restart seat2
advance 2s
status seat
heal seat1
advance 2s
status seat
---
seat1 is a member, seat2 is not yet a member, seat3 is a member
seat1 is a member, seat2 is a member, seat3 is a member
