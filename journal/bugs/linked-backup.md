# Following a linked copy of a backup changed the original

**Found by** an independent check of the operator's tools, with `cp -al`.

**How it showed.** The copy's new consumer appeared in the original's file too, so the original took a third name. Reading showed worse: two followers could write to the one file of changes.

**Cause.** The follower rewrote files in place, and locked only the folder.

**Fix.** It removes a file before it writes a new one, and locks the file of changes too. Linked copies may still take turns, since each takes in what the other has added.

**Test.** `a_linked_copy_changes_no_other_folders_consumer_and_is_not_followed_beside_it`.

**Cost.** None.
