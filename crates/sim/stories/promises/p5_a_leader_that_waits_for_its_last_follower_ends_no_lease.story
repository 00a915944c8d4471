# With seat3 away nobody could succeed seat1, so it stays in office. Ann's heartbeats lie with seat2 for longer than her lease.
power off seat3
advance 2s
ann: begin lease:2000ms
ann: lock seat/A1
bob: lock seat/A1 wait:20s
cut ann from seat1
advance 1s
cut seat2 from seat1
# Others' calls keep seat1 talking to the oracle, so it knows that it is not cut off itself.
21 times: cat: begin &; cat: get seat/B1 &; advance 100ms
heal seat2
advance 2s
locks
---
ann: holds seat/A1=free
cat: reads seat/B1=free
seat/A1: held by ann; 1 waiting: bob

# A longer silence is an outage like any other.
cut seat2 from seat1
advance 4s
heal seat2
advance 2s
locks
---
seat/A1: held by ann; 1 waiting: bob
