# Requests that waited at a leader were bounded by count alone

**Found by** reading. A shard's leader parks up to 40,000 reads and 40,000 other requests while they wait for the oracle or for writers.
Each may be a megabyte, and a small read of a busy counter keeps a list of all its adders. A coordinator also repeats a call that has been
parked for a few seconds, so in an outage the copies add up.

**Fix.** Those over 2 KiB share 64 MiB for each kind. Further ones are dropped, and their coordinators send them again. Small ones are
not dropped for their sake, so a commit still gets past them. A page of the feed's writes counts among the 256 unfinished reads.

**Tests.** `large_requests_that_wait_are_bounded_in_bytes_and_leave_room_for_small_ones` and `so_are_small_reads_that_wait_for_many_writers`.

**Cost.** A request that was dropped is answered up to 4.5 s later.
