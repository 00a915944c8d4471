# Ann could keep the box while it lay below the account. The split never ends, and she has lost all news of it but that the box is wanted.
dan: lock account/ann
ann: lock box/B1 account/ann
plan box
kill seat3
advance 100ms
hold replies to ann
advance 500ms
lose
bob: lock box/B1
advance 2s
---
dan: holds account/ann=free
verdict: bob rolled back (it had no record)
bob: holds box/B1=free
