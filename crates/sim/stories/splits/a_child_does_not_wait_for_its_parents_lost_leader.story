# The followers learn that the split has committed only from the parent's next leader.
split box &
cut seat1 &
advance 450ms
leaders seat
leaders box
---
seat: led by seat1, then seat2
box: led by seat2
