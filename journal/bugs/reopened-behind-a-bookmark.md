# A stream that reopened jumped to its name's bookmark

**Found by** an independent check of the clients. Two Python watches shared a name, as in a rolling deploy. The slower owed an acknowledgement when its connection broke, and never got nine of eleven commits. There was no error.

**Cause.** [A stream that reopens](reconnect-revives-lost-name.md) leaves the bookmark alone, and the feed began at the later of that and its own cursor. That was right only while a bookmark could be ahead by nothing but a quiet stretch.

**Fix.** The feed begins at the cursor, unless that lies in the bookmark's quiet stretch.

**Not chosen.** Moving the bookmark back at each reconnect, which would take back acknowledgements.

**Test.** `a_stream_that_reopens_behind_its_bookmark_passes_only_a_quiet_stretch`. The fix costs nothing.
