# Only Bob's own coordinator can tell the counter's shard that Ann's hold has ended. A take would have it ask.
dee: put seat/standing 10
dee: commit
ann: lock order/7
ann: take 4 from seat/standing
ann: detach 2s
kill ann
kill dee
hold messages of order
advance 3s
bob: available seat/standing
advance 1s
---
dee: committed
ann: holds order/7=free
ann: has 4 from seat/standing
ann: detached
verdict: ann rolled back (lease expired)
bob: could take 10
