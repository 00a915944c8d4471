# The store of seat2 stops while it has nothing to write, so it still looks fit to lead.
stall stores of seat2
advance 400ms
ann: put seat/A1 ann
ann: commit &
advance 5ms
reset seat1 &
watch seat for 1s gaps under 200ms
leaders seat
---
ann: committed
seat: leaderless for under 200ms
seat: led by seat1, then seat1

