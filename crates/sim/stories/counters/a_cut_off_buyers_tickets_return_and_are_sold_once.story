# Her primary is another shard than the counter's.
boss: add 2 to seat/left
boss: commit
ann: lock order/7
ann: take 2 from seat/left
cut ann
advance 4s
bob: take 2 from seat/left
---
boss: committed
ann: holds order/7=free
ann: has 2 from seat/left
bob: fails (insufficient)

advance 1500ms
bob: take 2 from seat/left
bob: commit
heal ann
ann: commit
advance 2s
cat: get seat/left
---
verdict: ann rolled back (lease expired)
bob: has 2 from seat/left
bob: committed
ann: rolled back (lease expired)
cat: reads seat/left=0
