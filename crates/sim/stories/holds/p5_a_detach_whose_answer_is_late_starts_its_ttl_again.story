# The answers wait for 3 s of the disks. Ann's hold then has all its 20 s, and Cat's has run out.
ann: lock seat/A1 account/ann
cat: lock seat/B1
hold ann's detach to seat &
hold cat's detach to seat &
ann: detach 20s
cat: detach 1s
stall seat &
deliver
advance 3s
resume seat
advance 1s
bob: extend ann 1s
---
ann: holds seat/A1=free account/ann=free
cat: holds seat/B1=free
verdict: cat rolled back (lease expired)
ann: detached
cat: fails (unavailable)
bob: extended, 19 s left

# That was no extension, so a later detach may end the hold sooner. Its own ttl starts again too.
bob: resume ann
hold bob's detach to seat &
bob: detach 6s
stall seat &
deliver
advance 3s
resume seat
advance 5s
dee: lock account/ann
---
bob: resumed
bob: detached

advance 2s
---
verdict: ann rolled back (lease expired)
dee: holds account/ann=free
