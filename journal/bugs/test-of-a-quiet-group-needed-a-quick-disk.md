# A test of the WAL needed a quick disk

**Found by** a run on a swamped machine: `a_quiet_group_does_not_keep_the_log_from_levelling_off` gave up after 60 s. It takes 2 s otherwise.

**Cause.** Only read. The WAL may keep 58 segments there, and the test's large entries stretch each to 72 KiB, which is just over the test's 4 MiB. In that state it shrinks only as the log goes on.
The test went on with empty writes, of which a segment takes about a thousand, each with a sync.

**Fix.** It goes on with entries of 1,000 bytes. Its limit is the same.
