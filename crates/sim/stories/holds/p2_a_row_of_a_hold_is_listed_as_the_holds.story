# Bob has given the hold back, and the account's shard has not heard. Aborting him would not free the row.
ann: lock seat/A1
ann: lock account/ann
ann: put account/ann ann
ann: detach 30s
bob: resume ann
bob: stop at BeforeCommit
bob: commit
hold bob's resolve to account
bob: cancel
bob: go on
locks
deliver
cat: abort ann
---
ann: holds seat/A1=free
ann: holds account/ann=free
ann: detached
bob: resumed
bob: stops
seat/A1: held by ann
account/ann: prewritten by ann
cat: learns that it rolled back (aborted)
