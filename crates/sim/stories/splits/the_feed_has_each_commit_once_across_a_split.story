# Dan follows all the while. Eve begins afterwards, from the start, when the parent has dropped the boxes.
dan: follow
ann: put seat/A1 ann
ann: put box/B1 ann
ann: commit
bob: lock order/7 box/B2
bob: put box/B2 bob
bob: commit
cat: lock seat/A3 box/B3
cat: put box/B3 cat
split box
cat: commit
fay: put box/B4 fay
fay: commit
advance 2s
---
ann: committed
dan: is fed box/B1=ann seat/A1=ann
bob: holds order/7=free box/B2=free
bob: committed
dan: is fed box/B2=bob
cat: holds seat/A3=free box/B3=free
cat: committed
dan: is fed box/B3=cat
dan: is fed box/B4=fay
fay: committed

eve: follow
advance 1s
---
eve: is fed box/B1=ann seat/A1=ann
eve: is fed box/B2=bob
eve: is fed box/B3=cat
eve: is fed box/B4=fay
