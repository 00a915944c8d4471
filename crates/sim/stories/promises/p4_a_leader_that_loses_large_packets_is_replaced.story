# Heartbeats are small, so they still cross the leader's links after Bob's commit has jammed them.
ann: begin lease:2s
ann: lock seat/A1
kill ann
lose large packets of seat1
bob: put seat/B1 a page
bob: commit
advance 700ms
---
ann: holds seat/A1=free
bob: committed

cat: lock seat/A1
advance 2s
---
verdict: ann rolled back (lease expired)
cat: holds seat/A1=free

# It gets the lead back only once large packets pass again.
advance 20s
leaders seat
heal seat1
advance 3s
leaders seat
---
seat: led by seat1, then seat2
seat: led by seat1, then seat2, then seat1

