# Only her primary hears of the abort, and her lease is long.
cat: put account/left 1
cat: commit
ann: begin lease:1m
ann: lock seat/A1
ann: take 1 from account/left
ann: lock order/7
pause ann
ops: abort ann
bob: take 1 from account/left
cat: take 1 of order/7
advance 200ms
bob: take 1 from account/left
cat: take 1 of order/7
---
cat: committed
ann: holds seat/A1=free
ann: has 1 from account/left
ann: holds order/7=free
ops: learns that it rolled back (aborted)
bob: fails (insufficient)
cat: holds order/7=free
bob: has 1 from account/left
cat: holds nothing

# Dan is still open when his row is skipped. That alone has its shard hear of his abort.
dan: begin lease:1m
dan: lock seat/A2
dan: lock order/8
pause dan
eve: take 1 of order/8
advance 200ms
ops: abort dan
advance 200ms
locks
---
dan: holds seat/A2=free
dan: holds order/8=free
eve: holds nothing
ops: learns that it rolled back (aborted)
account/left: 1 reserved by bob
order/7: held by cat
