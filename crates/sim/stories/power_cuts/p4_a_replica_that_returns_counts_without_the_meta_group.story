# seat1 and seat2 cancel their receipts with each other.
cut seat3
advance 2s
pause meta
heal seat3
advance 150ms
kill seat1
advance 1s
watch seat for 1s gaps under 200ms
---
seat: leaderless for under 200ms
