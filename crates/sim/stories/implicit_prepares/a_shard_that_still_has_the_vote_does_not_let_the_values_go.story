ann: begin lease:1m
ann: lock order/7 account.ann
ann: put account.ann paid
ann: stop at BeforeResolve
ann: commit
kill ann
advance 6s
bob: get account.ann
---
ann: holds order/7=free account.ann=free
ann: stops
bob: reads account.ann=paid
