# The repaired shard refuses Bob's snapshot before a heartbeat has brought him the verdict.
ann: begin lease:60s
ann: lock seat/A1
ann: lock account.ann
ann: put account.ann ann
ann: detach 5m
bob: resume ann
hold bob's heartbeat to seat
wipe account1
wipe account2
restart account1
restart account2
advance 2s
accept risk at account1
advance 8s
bob: commit
advance 1s
---
ann: holds seat/A1=free
ann: holds account.ann=free
ann: detached
bob: resumed
bob: rolled back (aborted)
