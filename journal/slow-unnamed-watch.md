# A slow watch without a name loses its history at a gateway's restart (open)

**Found by** an independent tester of the clients. With a window of 5 s, a connected Python consumer got 25 of 40 orders, and then `TooOld`. With a name it got all.

**Cause.** For a watch without a name, the gateway takes all that it has sent for handled. gRPC's buffers can hold any length of time of a small feed.

**Not tried yet.** Having such watches acknowledge too, as named ones do.

**Test.** `test_a_slow_watch_without_a_name_keeps_the_history_after_its_cursor` is expected to fail.
