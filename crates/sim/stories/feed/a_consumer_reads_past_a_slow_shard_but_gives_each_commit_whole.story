# The accounts' values are held up, while Fay fetches later commits from the other shards.
fay: follow page 1000
ann: put seat/A1 ann
ann: commit
hold fay's listwrites to account
ann: put seat/A2 ann
ann: put account/ann 1
ann: commit
bob: put seat/A3 bob
bob: commit
bob: put seat/A4 bob
bob: put account/bob 1
bob: commit
advance 500ms
---
ann: committed
fay: is fed seat/A1=ann
ann: committed
bob: committed [2 times]

deliver
advance 500ms
---
fay: is fed account/ann=1 seat/A2=ann
fay: is fed seat/A3=bob
fay: is fed account/bob=1 seat/A4=bob

