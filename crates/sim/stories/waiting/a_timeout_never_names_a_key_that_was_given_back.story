# Bob is refused the account, and gives back the order. His wait ends before he hears that he stands in line.
ann: lock account/1
bob: lock seat/0
hold bob's lock to account
bob: lock seat/1 account/1 order/1 wait:1s
deliver &
hold bob's lock to account &
advance 2s
lose
---
ann: holds account/1=free
bob: holds seat/0=free
bob: gives up on account/1 unanswered

# Cat gets the seat at the last moment. All that she lacks then is the order, which she has given back herself.
dan: lock seat/2
cat: lock account/cat
hold cat's release to order
cat: lock seat/2 order/2 wait:1s
dan: rollback
advance 2s
deliver
---
dan: holds seat/2=free
cat: holds account/cat=free
dan: rolled back
cat: holds seat/2=free order/2=free

# Gus's first call joins the line for the seat only after its wait has ended. It leaves at once, and names the seat's holder.
eve: lock seat/3
fay: lock order/3
gus: get seat/3
hold gus's lock to seat
gus: lock seat/3=free order/3 wait:100ms
let through &
fay: rollback &
advance 100ms
deliver
---
eve: holds seat/3=free
fay: holds order/3=free
gus: reads seat/3=free
fay: rolled back
gus: fails (lock timeout)
