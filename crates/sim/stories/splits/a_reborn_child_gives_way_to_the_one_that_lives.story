# account3 misses the split, and then gets the child's snapshot but none of the parent's log. The parent's repair splits it again.
dead after 3s
ann: put wallet.ann full
ann: commit
plan wallet
kill account3
advance 2500ms
bob: get wallet.ann
bob: put wallet.ann spent
bob: commit
await end of split
hold entries to account3
restart account3
await account3 installed a snapshot
advance 50ms
wipe account1
wipe account2
lose
hold snapshots of wallet
restart account1
restart account2
advance 3s
accept risk at account1
accept risk at account2
advance 4s
pause account3
advance 1s
resume account3
let through
advance 8s
kill account3
advance 1s
cat: get wallet.ann
---
ann: committed
bob: reads wallet.ann=full
bob: committed
cat: reads wallet.ann=spent
