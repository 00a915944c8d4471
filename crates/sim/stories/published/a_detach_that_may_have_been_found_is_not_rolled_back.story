# Ann hears no answer, and gives up. Bob has found her basket meanwhile, and has been paid.
ann: lock order/7
ann: lock seat/A1=free
ann: put seat/A1 sold
hold ann's detach to order
ann: detach 10m seat/A1=held
deafen ann
deliver first
bob: find seat/A1
ann: cancel
ann: rollback
cat: lock seat/A1=free
advance 6s
bob: resume bob
bob: commit
---
ann: holds order/7=free
ann: holds seat/A1=free
bob: finds held, 600 s left
ann: fails (detached)
bob: resumed
bob: committed
cat: seat/A1 is not as expected

# The same if the answer is on its way to the application.
dee: lock order/8
dee: cancel at answer
dee: detach 10m seat/B1=dee
dee: begin
advance 6s
bob: find seat/B1
---
dee: holds order/8=free
bob: finds dee, 594 s left

op: abort bob
advance 200ms
---
op: learns that it rolled back (aborted)
