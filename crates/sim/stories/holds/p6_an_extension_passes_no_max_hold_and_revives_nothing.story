ann: begin hold:20s
ann: lock seat/A1
ann: detach 5s
bob: extend ann 1h
advance 21s
bob: extend ann 1h
---
ann: holds seat/A1=free
ann: detached
bob: extended, 20 s left
verdict: ann rolled back (held too long)
bob: rolled back (held too long)

# An old handle extends nothing, nor does a request that comes too late.
ann: begin
ann: lock seat/A1
ann: detach 5s
dee: resume ann
bob: extend ann 1s
dee: detach 2s
bob: extend ann 1h
hold bob's extendhold to seat
bob: extend dee 1h
advance 3s
deliver
---
ann: holds seat/A1=free
ann: detached
dee: resumed
bob: extended, 5 s left
dee: detached
bob: fails (replaced)
verdict: ann rolled back (lease expired)
bob: rolled back (lease expired)
