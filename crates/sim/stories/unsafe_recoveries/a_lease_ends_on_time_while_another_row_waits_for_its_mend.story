# No piece reaches the leader, so Cat waits for her row. Bob gets Ann's all the same.
dan: put seat/B1 dan
dan: commit
ann: begin lease:2s
ann: lock seat/A1
bob: lock seat/A1
damage seat/B1 on seat1
hold snapshots to seat1
cat: get seat/B1
kill ann
advance 2500ms
---
dan: committed
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free

deliver
advance 2s
leaders seat
---
cat: reads seat/B1=dan
seat: led by seat1
