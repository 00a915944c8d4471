# Opening watches ended other clients' leases

**Found by** an independent tester (a model). As 256 idle watches opened on a gateway with one thread and 1,024 shards, 15 of 20 leases of 2 s expired. It took busy cores.

**Cause.** A watch reads by itself until it is current, with one task for each shard. So up to 262,144 tasks stood in the queue of the runtime that also carries the holders' signs of life. A test counted 16,517 for 128 watches on 128 shards.

**Fix.** A client's watches take turns to begin their calls, 256 at a time (`client/src/watch/calls.rs`). A call that takes over 50 ms gives up its place, so a shard that is down stops no other part's reader. Watches open one after another, where they used to finish together. The hub that reads for all current watches does not stand in that line.

On three shared cores, 20 of 20 leases expired before the fix and none after it (one run each). A development build with all three nodes on one shared core still lost them. That run had no control.
Later, under a load average of 50 to 100, a release build on three shared cores and a development build on ten lost none. On two cores a development build could not even elect leaders for the 1,024 shards, before any watch had opened.
That loss was [the nodes' share of the same calls](idle-watches-cost-leases.md).

**Why the tests missed it.** They have few shards, and the simulator has no runtime.

**Test.** `opening_many_watches_does_not_bury_the_runtimes_other_work`.

**Cost.** Each reply passes through the client's own thread. Where calls take over 50 ms, a client's lagging watches begin about 5,000 a second in all.

Scans, large lock calls, resumes and handshakes [did the same](work-buries-signs-of-life.md).
