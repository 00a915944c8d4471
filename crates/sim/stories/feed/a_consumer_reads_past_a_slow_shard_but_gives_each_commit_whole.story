# Fay begins late, so she fetches several batches at once. The accounts' values are held up, and later commits come first.
ann: put seat/A1 ann
ann: commit
ann: put seat/A2 ann
ann: put account/ann 1
ann: commit
bob: put seat/A3 bob
bob: commit
bob: put seat/A4 bob
bob: put account/bob 1
bob: commit
fay: follow page 256 &
hold fay's listwrites to account
advance 500ms
---
ann: committed [2 times]
bob: committed [2 times]
fay: is fed seat/A1=ann

deliver
advance 500ms
---
fay: is fed account/ann=1 seat/A2=ann
fay: is fed seat/A3=bob
fay: is fed account/bob=1 seat/A4=bob

