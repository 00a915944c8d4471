# No meta leader lasts for the 11 min that a silent shard is waited for.
history 3s
cat: get order/7
cat: rollback
kill seat
3 times: advance 200s; kill meta.leader &; advance 2s; restart meta.leader &
advance 60s
bob: begin as of cat
bob: get order/7
---
cat: reads order/7=free
cat: rolled back
bob: fails (too old)
