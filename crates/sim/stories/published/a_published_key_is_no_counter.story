ann: lock order/7
ann: add 1 to seat/left
ann: detach 1m seat/left=5
ann: detach 2s seat/count=7
---
ann: holds order/7=free
ann: fails (invalid)
ann: detached

# Neither a resumer nor a rival takes the published value for a number.
bob: resume ann
bob: unlock seat/count
bob: take 1 from seat/count
bob: give back
cat: take 1 from seat/count
dee: add 2 to seat/count
dee: commit
advance 2s
rows seat
---
bob: resumed
bob: unlocked
bob: fails (invalid)
bob: gave it back
verdict: ann rolled back (lease expired)
cat: fails (insufficient)
dee: committed
seat: seat/count=2
