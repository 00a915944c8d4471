# Bob's lease-clock value is too old by the time that he has relayed a timestamp. The next would take as long.
own machines
ann: begin lease:60s
ann: lock seat/A1
pause ann
cut seat from meta order account
advance 3s
hold bob's stamped to seat
bob: lock seat/A1
advance 5500ms
deliver
hold bob's stamped to seat
advance 3s
locks
---
ann: holds seat/A1=free
verdict: bob rolled back (it had no record)
seat/A1: held by ann; 1 waiting: bob
