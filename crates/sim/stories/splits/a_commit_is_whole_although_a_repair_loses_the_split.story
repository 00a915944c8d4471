# Ann's primary keeps her value for the child, whose only two disks are lost. The third has her vote, and no split.
ann: lock order/7 account.ann wallet.ann
ann: put order/7 paid
ann: put wallet.ann empty
ann: stop at BeforeResolve
ann: commit
kill ann
plan wallet
kill account3
hold messages of wallet
advance 12s
wipe account1
wipe account2
lose
restart account1
restart account2
restart account3
advance 3s
accept risk at account1
accept risk at account2
advance 8s
bob: get account.ann wallet.ann
---
ann: holds order/7=free account.ann=free wallet.ann=free
ann: stops
bob: reads account.ann=free wallet.ann=empty
