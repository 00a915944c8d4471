# A full follower kept a store from before a split for ever

**Found by** reading the design. A node missed a split and came back with a full disk. Its rows were deleted on the others, and it stayed full.

**Cause.** It takes no entries, so it never applies the split. It deletes its store only after its leader has read a sound copy of every row, and the parent's leader has only half of them.

**Fix.** At that leader's word, each heir's replica on the node reports the old store as its own. So the heir's leader scrubs too, and the store goes once all have agreed. That needs no new message. Files that cannot be opened go the same way.

**Cost.** Each leader compares only its own half with the old store. So a follower that is exhausted for over 5 s deletes it even if no row has gone, and then needs snapshots where the log might have done.
Adding the halves up would need their sizes in the message.

**Why the tests missed it.** The seeds' disks get their room back by themselves.

**Tests.** `a_full_follower_deletes_a_store_from_before_a_split_once_its_rows_have_gone` and `it_keeps_one_that_has_the_last_sound_copy_of_a_row_of_either_half`.
