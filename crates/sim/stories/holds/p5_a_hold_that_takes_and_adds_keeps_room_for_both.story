# Ann's changes come to three more, so Bob may not fill the counter.
boss: add 5 to seat/left
boss: commit
ann: take 2 from seat/left
ann: add 5 to seat/left
ann: detach 30s
bob: add 9223372036854775802 to seat/left
bob: commit
eve: resume ann
eve: commit
fay: get seat/left
---
boss: committed
ann: has 2 from seat/left
ann: detached
bob: fails (invalid)
eve: resumed
eve: committed
fay: reads seat/left=8
