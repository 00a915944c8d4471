# Both commits end as unknown in the outage. The repair ends the shard's history, but keeps its verdicts.
ann: get seat/A1
bob: get seat/A2
ann: put seat/A1 ann
bob: put seat/A2 bob
kill seat3
wipe seat1
wipe seat2
ann: commit
bob: commit
advance 15s
restart seat1
restart seat2
restart seat3
advance 2s
accept risk at seat1
advance 3s
cat: outcome ann
cat: settle bob
dan: scan seat
---
ann: reads seat/A1=free
bob: reads seat/A2=free
ann: fails (unknown)
bob: fails (unknown)
verdict: ann rolled back (it had no record)
cat: learns that it rolled back (it had no record)
verdict: bob rolled back (it had no record)
cat: learns that it rolled back (it had no record)
dan: reads nothing
