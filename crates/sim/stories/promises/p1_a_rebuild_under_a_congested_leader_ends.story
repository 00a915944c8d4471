# The other follower cannot win while the empty replica votes only for the leader's log. Each try would start the snapshot over.
short logs
ann: put seat/0 a page &
ann: put seat/1 a page &
ann: put seat/2 a page &
ann: put seat/3 a page &
ann: put seat/4 a page &
ann: put seat/5 a page &
ann: put seat/6 a page &
ann: put seat/7 a page &
ann: put seat/8 a page &
ann: put seat/9 a page &
ann: put seat/10 a page &
ann: put seat/11 a page &
ann: put seat/12 a page &
ann: put seat/13 a page &
ann: put seat/14 a page &
ann: put seat/15 a page &
ann: put seat/16 a page &
ann: put seat/17 a page &
ann: put seat/18 a page &
ann: put seat/19 a page &
ann: commit
advance 1s
slow link of seat1
wipe seat3
restart seat3
4 times: bob: begin; bob: put seat/B1 a page; bob: commit; advance 500ms
advance 25s
status seat
---
ann: committed
verdict: bob rolled back (it had no record)
bob: fails (unavailable)
seat1 is a member, seat2 is a member, seat3 is a member
