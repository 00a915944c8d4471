# The old build would go on by its marker. Then meta1 would miss that start, and keep the receipt.
old builds
upgrade seat account order meta
cut meta3
advance 2s
shut down meta2
advance 400ms
kill meta2
cut meta1
heal meta3
downgrade meta2
restart meta2
advance 2s
status meta
heal meta1
advance 2s
status meta
---
meta1 is a member, meta2 is not yet a member, meta3 is a member
meta1 is a member, meta2 is a member, meta3 is a member
