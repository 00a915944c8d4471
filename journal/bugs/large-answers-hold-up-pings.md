# Large reads on a slow link ended a Python process's leases

**Found by** an independent check of the clients. At 2 or 4 Mbit/s to the gateway, a scan of 7 to 15 MB cost another transaction its seat. Large writes expired at 0.5 Mbit/s.

**Cause.** Pings waited behind messages of 1 MiB, each in one frame, and behind up to a megabyte in the socket. Echoes waited behind a stream's window of 1 MiB.

**Fix.** Rows go in messages of 64 KiB and frames of 16 KiB, and the socket takes only 64 KiB that it cannot send yet. A stream's window is 256 KiB. A Python stream whose echoes are late gets shared pings, which pass its own messages.
Smaller messages and the socket's limit alone did not help rows of 1 MB at 2 Mbit/s.

With `tc` limiting the link, scans now pass at 0.5, 1, 2 and 4 Mbit/s, and so do reads and writes of 1 MB rows at 0.5, 1, 2 and 8 Mbit/s. None cost the seat.

**Tests.** `test_another_stream_passes_a_large_row_on_a_slow_link` and `test_a_stream_whose_own_pings_are_held_up_gets_shared_ones`.

**Cost.** More messages for large answers, and one more allocation for each stream. One stream's writes move 256 KiB a round trip, and a connection's 8 MiB. Not timed.
A proxy with a large buffer in front of the slow link still holds pings up.

**A gap in that fix,** found by another check of the clients. Behind a queue of 0.6 s at 1 Mbit/s, a lone large call lost its lease: shared pings were asked for only once the echoes were 2.75 s late, and took two more round trips.
Now any call that has waited 0.25 s asks for them. The test is `test_a_call_that_takes_long_gets_shared_pings_before_its_own_are_late`.
At 512 kbit/s behind a queue of 1.2 s, reads pass, but a write of 1 MiB still loses a lease of 5 s, and keeps one of 10 s. Such a round trip is longer than the fifth of a lease that P5 asks for.
