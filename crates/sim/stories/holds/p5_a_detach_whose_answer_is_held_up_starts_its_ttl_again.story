# Each answer leaves at once, and takes 3 s. So no reading of the shard's clock shows that it is late.
ann: lock seat/A1
hold ann's detach to seat &
ann: detach 20s
deliver &
hold replies to ann
advance 3s
deliver first
bob: extend ann 1s
---
ann: holds seat/A1=free
ann: detached
bob: extended, 20 s left

# A resumer's own detach has taken effect, but it must not hear that a handle can resume the hold.
bob: resume ann
hold bob's detach to seat &
bob: detach 1s
deliver &
hold replies to bob
advance 3s
deliver first
---
bob: resumed
verdict: ann rolled back (lease expired)
bob: fails (unavailable)

# An extension's answer can be as late. The copies that are sent meanwhile are lost.
eve: lock seat/D1
eve: detach 1s
fay: extend eve 1s
hold replies to fay &
fay: extend eve 2s
mute fay
advance 4s
heal fay &
deliver first
---
eve: holds seat/D1=free
eve: detached
fay: extended, 1 s left
verdict: eve rolled back (lease expired)
fay: rolled back (lease expired)
