# Dan fetches the map with the plan, and is cut off before the birth. He renews the lease of his resume before it is answered.
dan: get seat/A1
plan box
cut dan
await seat1 is born
ann: get box/B1
ann: lock box/B1
ann: detach 1m
dan: resume ann
advance 1s
heal dan
advance 8s
dan: put box/B1 dan
dan: commit
---
dan: reads seat/A1=free
ann: reads box/B1=free
ann: holds box/B1=free
ann: detached
dan: resumed
dan: committed
