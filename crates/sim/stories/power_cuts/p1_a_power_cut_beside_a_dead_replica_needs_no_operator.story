# The leader loses power, then the follower, which even boots on an old copy.
back up seat2
power off seat3
advance 1200ms
ann: put seat/A1 ann
ann: commit
advance 1s
power off seat1
advance 1s
restart seat1
advance 1500ms
bob: put seat/A2 bob
bob: commit
advance 1500ms
reimage seat2
restart seat2
advance 1500ms
cat: scan seat
advance 1s
---
ann: committed
bob: committed
cat: reads seat/A1=ann seat/A2=bob

# A disk that is known to be old uses no receipt.
advance 1s
back up seat2
dan: put seat/A3 dan
dan: commit
advance 1s
restore seat2
restart seat2
advance 2s
status seat
---
dan: committed
seat1 is a member, seat2 is not yet a member, seat3 is down
