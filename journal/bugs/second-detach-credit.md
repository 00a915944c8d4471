# A second detach kept no room for a credit

**Found by** an independent check, by reading. A story confirmed it: a hold subtracted from a counter, its resumer turned that into a credit and detached, others filled the counter to its limit, and the commit failed on overflow.

**Cause.** The hold's share must cover both detaches, and has one delta. It kept the debit.

**Fix.** It keeps the credit, and the debit as a reservation.

**Test.** The story `p5_a_second_detach_keeps_room_for_a_new_credit`.

**Cost.** While such a hold lasts, others' negative adds cannot take the counter below that reservation.
