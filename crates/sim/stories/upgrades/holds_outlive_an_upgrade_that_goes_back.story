# Ann holds a seat and Bob a detached one, while the seats' nodes change builds both ways. A new build that
# commits before `finalize` writes only what the old one reads.
old builds
ann: lock seat/A1
bob: lock seat/A2
bob: put seat/A2 bob
bob: detach 5m
upgrade seat
cat: put seat/A3 cat
cat: commit
downgrade seat2
formats seat
---
ann: holds seat/A1=free
bob: holds seat/A2=free
bob: detached
cat: committed
seat1: new build, old folder
seat2: old build, old folder
seat3: new build, old folder

upgrade seat2 account order meta
finalize
formats seat
ann: put seat/A1 ann
ann: commit
dan: resume bob
dan: commit
rows seat
---
seat1: new build, new folder
seat2: new build, new folder
seat3: new build, new folder
ann: committed
dan: resumed
dan: committed
seat: seat/A1=ann seat/A2=bob seat/A3=cat
