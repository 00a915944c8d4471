ann: lock order/1 order/2 account/3
bob: first of seat/1 order/1 or seat/1 order/2 or seat/2 account/3 or account/4 or seat/2 order/3
locks
---
ann: holds order/1=free order/2=free account/3=free
bob: holds group 3: account/4=free
account/3: held by ann
account/4: held by bob
order/1: held by ann
order/2: held by ann

cat: first of seat/1 order/1 or seat/1 account/4 or seat/1 order/3 account/5
dan: first of seat/9 order/1
locks
---
cat: holds group 2: seat/1=free order/3=free account/5=free
dan: finds no group free
seat/1: held by cat
account/3: held by ann
account/4: held by bob
account/5: held by cat
order/1: held by ann
order/2: held by ann
order/3: held by cat
