# A continuous backup with a backlog stored nothing over a slow link

**Found by** an independent tester, a model, on 0.4.0. With 200 MB to send at 4 MB/s, it had sent 960 MB and stored none after 240 s.

**Cause.** Eight segments of 32 MiB shared the link, and each request has 30 s in all. They timed out together, and were repeated together. Reads of parts had the same flaw.

**Fix.** After a timeout, a bucket's large transfers go one at a time until one is fast (`backup/src/link.rs`). The same backlog is stored in 132 s. A longer limit would also have worked, but a request that hangs would then hold up the backup for as long. A link below about 1.1 MB/s still needs `AWS_TIMEOUT`.

**Cost.** The first minute is still lost.

**Why the tests missed it.** Their proxy delayed requests, but did not limit bytes.

**Test.** `transfers_that_time_out_together_take_turns_until_the_link_is_fast_again`, on a simulated link. Only the tester's script shows it against a real S3 server.
