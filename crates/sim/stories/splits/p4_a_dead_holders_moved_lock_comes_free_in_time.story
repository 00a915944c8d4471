# The child has never heard from Ann, and asks its parent about her.
ann: lock seat/A1 box/B1
kill ann
advance 3s
split box
locks
---
ann: holds seat/A1=free box/B1=free
seat/A1: held by ann
box/B1: held by ann

advance 3s
locks
---
verdict: ann rolled back (lease expired)
no locks
