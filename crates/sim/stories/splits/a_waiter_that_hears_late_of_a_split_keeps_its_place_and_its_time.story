# Cat is at the child before Bob. Both have waited for longer than a call may go unanswered.
ann: lock box/B1
bob: lock box/B1
cat: lock box/B1
advance 15s
pause bob
split box
resume bob
locks
---
ann: holds box/B1=free
box/B1: held by ann; 2 waiting: bob cat
