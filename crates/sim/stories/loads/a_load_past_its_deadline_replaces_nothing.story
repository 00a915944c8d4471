# A loader's commit is held up until another has done its work and more. It must not undo that.
ann: load seat/A1=first
hold paused's commit to seat
paused: load seat/A1=second within:1s
advance 2s
successor: load seat/A1=third
deliver
bob: get seat/A1
---
ann: committed
successor: committed
paused: fails (too old)
bob: reads seat/A1=third

# Nor may one that has stood in line.
ann: begin
ann: load seat/A1=first
cat: lock seat/A1
late: load seat/A1=second within:1s
advance 2s
dan: get seat/A1
cat: put seat/A1 third
cat: commit
eve: get seat/A1
---
ann: committed
cat: holds seat/A1=first
dan: reads seat/A1=first
cat: committed
late: fails (too old)
eve: reads seat/A1=third
