# Ann takes eight of ten, and puts six back before she detaches. A late copy of her take changes nothing.
dee: put seat/left 10
dee: commit
ann: lock order/7
copy ann's lock to seat
ann: take 8 from seat/left
let through
ann: add 6 to seat/left
cat: available seat/left
ann: detach 5m
deliver
cat: available seat/left
cat: take 7 from seat/left
---
dee: committed
ann: holds order/7=free
ann: has 8 from seat/left
cat: could take 2
ann: detached
cat: could take 8
cat: has 7 from seat/left

# Her resumer cannot count on the six any more.
bob: resume ann
bob: take 2 from seat/left
bob: take 1 from seat/left
dee: available seat/left
bob: commit
cat: commit
dee: get seat/left
---
bob: resumed
bob: fails (insufficient)
bob: has 1 from seat/left
dee: could take 0
bob: committed
cat: committed
dee: reads seat/left=0
