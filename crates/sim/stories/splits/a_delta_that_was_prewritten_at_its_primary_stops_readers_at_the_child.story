# Ann's commit is too large for one request. It is decided after the split, and she does not tell the child.
ann: lock balcony/A1
ann: put balcony/A1 1047000 bytes
ann: add 1 to box/sold
ann: add 1 to seat/sold
ann: stop at BeforeCommit
ann: commit
advance 500ms
split box
ann: go on &
ann: stop at BeforeResolve
advance 500ms
cat: get box/sold seat/sold
advance 500ms
---
ann: holds balcony/A1=free
ann: stops [2 times]
cat: reads box/sold=1 seat/sold=1
