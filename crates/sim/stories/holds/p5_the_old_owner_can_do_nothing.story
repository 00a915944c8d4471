# Neither her rollback, nor her dropping the transaction, nor a late copy of her detach touches Bob's.
ann: lock seat/A1
ann: lock account/ann
ann: put account/ann paid
copy ann's detach to seat
ann: detach 30s
let through
bob: resume ann
deliver
ann: rollback
cat: resume ann
advance 40s
bob: commit
cat: begin
cat: get account/ann
---
ann: holds seat/A1=free
ann: holds account/ann=free
ann: detached
bob: resumed
ann: fails (detached)
cat: fails (already resumed)
bob: committed
cat: reads account/ann=paid
