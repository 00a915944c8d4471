# Her request takes 6 s. The lease counts from a second after the reading that it echoes.
ann: begin lease:30s
hold ann's lock to seat
ann: lock seat/A1
pause ann
advance 6s
deliver
bob: lock seat/A1
advance 22s
---

advance 4s
---
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
