# An old copy of a folder, after a change of user

**Found by** an independent check of nodes with several reactors, on 0.2.0. A node ran as one user, then as another, and then as the first on a copy from before. A commit was lost.

**Cause.** Markers are kept for each user, so the first user's still vouched for the copy.

**Fix.** None of its own. The start as the second user has no marker, so every voter records that incarnation before it takes part, and fences the copy off. It is the case of a
node that moves to another machine and back, and the original case passes.

**Tests.** `no_number_of_restarts_launders_a_disk_that_was_left_behind`, and the stories that use `move back`.
