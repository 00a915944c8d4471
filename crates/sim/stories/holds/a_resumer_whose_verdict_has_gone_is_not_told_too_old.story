# Bob sleeps until his verdict has been collected. He has sent no commit, so his own end is certain. The hold's is not.
history 3s
ann: lock seat/A1
ann: lock account.ann
ann: put account.ann ann
ann: detach 2s
bob: resume ann
suspend bob
advance 90s
resume bob &
bob: commit
---
ann: holds seat/A1=free
ann: holds account.ann=free
ann: detached
bob: resumed
verdict: bob rolled back (lease expired)
verdict: ann rolled back (lease expired)
bob: is told to resume again
