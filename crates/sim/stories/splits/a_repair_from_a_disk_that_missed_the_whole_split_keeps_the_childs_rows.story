# account3 counts as dead, so the split ends without it. Then the other two disks are lost.
dead after 3s
ann: put account.ann open
ann: put wallet.ann full
ann: commit
plan wallet
kill account3
await end of split
wipe account1
wipe account2
restart account1
restart account2
restart account3
advance 3s
accept risk at account1
accept risk at account2
advance 8s
cat: get account.ann wallet.ann
cat: put wallet.ann empty
cat: commit
kill account3
advance 1s
dan: get wallet.ann
---
ann: committed
cat: reads account.ann=open wallet.ann=full
cat: committed
dan: reads wallet.ann=empty
